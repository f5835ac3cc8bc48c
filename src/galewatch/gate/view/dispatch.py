"""Each executor's share of the actions and pages.

An action or a page is offered to one executor in each zone: that of the machine which holds a group chosen by
hash. So executors grow and heal with the placement of groups. An executor also hears of the actions that it
names, so one that is under way stays with its claimant when the groups move. Which executors hear of an
action never affects safety: the first claim in the log wins.

A log member that holds no group is in reserve, since the workers may all be unable to use the actuator or the
pager. It hears of each action that has lasted a while, and of every page.
"""

import heapq
from collections import deque
from collections.abc import Collection, Iterable
from itertools import islice

import xxhash
from msgspec.structs import replace

from galewatch.gate.output import Output
from galewatch.gate.records import role_of
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.view.view import GateView
from galewatch.gate.work import ExecutorPages, ExecutorWork, PagesWanted, ReceiverEdit, WorkWanted

NOTICES_LISTED_MAX = 1000
ACT_CHANGES_KEPT, ACT_CHANGES_KEPT_S = 20_000, 60.0
"""An executor that is further behind gets all its unfinished actions afresh."""
RESERVE_AFTER_S = 5.0
"""Every zone's worker has had its turn by then."""
_RESERVES = ""
"""In place of a group, which always has a name."""


class Dispatcher:
    def __init__(self, view: GateView) -> None:
        self._view = view
        self._changes: deque[tuple[int, float, str, ActionRecord]] = deque()
        """Each after its entry's index and steady time, and its group."""
        self._placement, self._workers = view.roster.placements, view.roster.workers
        self._changes_from = self._paged_index = self.newest_index = view.clock.index
        self._sites_changed_at, self._sites_index = view.memory.controls.sites_changed_at, view.clock.index
        """The position of the sites' last change, and an index that is no earlier."""
        self._due_at: dict[str, float] = {}
        """For each action that could be claimed or has been: from when the reserves are to know of it."""
        self._due: list[tuple[float, str]] = []
        """A heap of those times that have yet to come, and of some that no longer count."""
        self._newly_lasted(view.live.values())

    def publish(self, output: Output) -> None:
        index, placement = self._view.clock.index, self._view.roster.placements
        now = self._view.clock.steady
        if placement != self._placement:
            self._changes.clear()
            self._placement, self._changes_from, self._paged_index = placement, index, index
        self._changes.extend((index, now, self._group_of(act.id), act) for act in output.acts.values())
        lasted = self._newly_lasted(output.acts.values())
        self._changes.extend((index, now, _RESERVES, act) for act in lasted)
        while self._changes and (
            len(self._changes) > ACT_CHANGES_KEPT or self._changes[0][1] + ACT_CHANGES_KEPT_S < now
        ):
            self._changes_from = self._changes.popleft()[0]
        # A machine that has left may have had incidents, which the others must now hear of.
        before, self._workers = self._workers, self._view.roster.workers
        if output.paged or (before is not self._workers and before.keys() != self._workers.keys()):
            self._paged_index = self.newest_index = index
        if (changed_at := self._view.memory.controls.sites_changed_at) != self._sites_changed_at:
            self._sites_changed_at, self._sites_index = changed_at, index
        if output.acts or lasted or output.ordered or self._changes_from == index:
            self.newest_index = index

    def _newly_lasted(self, changed: Iterable[ActionRecord]) -> list[ActionRecord]:
        """The actions of which the reserves must now hear."""
        due_at, time, lasted = self._due_at, self._view.clock.time, []
        for act in changed:
            if act.finished is not None or act.approve_by is not None:
                due_at.pop(act.id, None)
            elif due_at.get(act.id) != (at := act.waiting_since + RESERVE_AFTER_S):
                due_at[act.id] = at
                heapq.heappush(self._due, (at, act.id))
        while self._due and self._due[0][0] <= time:
            at, action = heapq.heappop(self._due)
            if due_at.get(action) == at:
                lasted.append(self._view.live[action])
        return lasted

    def work(self, wanted: WorkWanted) -> ExecutorWork:
        view, workers, after = self._view, self._view.roster.workers, wanted.after
        is_reserve, held = self._is_reserve(wanted.machine), set(wanted.held)
        groups = [_RESERVES] if is_reserve else self._groups_of(wanted.machine)
        acts, whole = {}, not after or after < self._changes_from
        if whole:
            if is_reserve:
                held.update(action for action, at in self._due_at.items() if at <= view.clock.time)
            acts = {a.id: a for a in view.live.values() if a.id in held or self._group_of(a.id) in groups}
        for index, _, group, act in () if whole else reversed(self._changes):
            if index <= after:
                break
            if group == _RESERVES:
                if is_reserve and act.id in view.live:
                    acts[act.id] = view.live[act.id]
            elif group in groups or act.id in held:
                acts.setdefault(act.id, act)  # The newest change comes first, and may be the action's end.
        return ExecutorWork(
            index=view.clock.index,
            position=view.clock.position,
            whole=whole,
            acts=list(acts.values()),
            settings={name: s.value for name, s in view.memory.controls.settings.items() if s.value},
            paged_index=self._paged_index,
            zones=sorted({w.machine.zone for w in workers.values() if w.groups and w.is_heard(view.clock)}),
            machines=len(view.roster.machines),
            named_actuators=dict(view.memory.controls.named_actuators),
            time=view.clock.time,
            sites=dict(view.memory.controls.sites) if whole or after < self._sites_index else None,
        )

    def pages(self, wanted: PagesWanted) -> ExecutorPages:
        has_pager = bool(self._view.memory.controls.setting("pager"))
        groups, is_reserve = self._groups_of(wanted.machine), self._is_reserve(wanted.machine)
        controls, waiting = self._view.memory.controls, self._view.memory.pages.notices.values()
        notices = {
            name: list(islice((one for one in waiting if name in one.owed), NOTICES_LISTED_MAX))
            for name in controls.settings
            if role_of(name) == "receiver" and (is_reserve or (groups and self._group_of(name) in groups))
        }
        pages = ExecutorPages(
            self._view.clock.index, [], [], has_pager, is_reserve, notices, controls.setting("console")
        )
        state, keys = self._view.memory.pages, set(wanted.keys)

        def is_own(key: str) -> bool:
            return is_reserve or key in keys or bool(groups and self._group_of(key) in groups)

        awaits_resume = controls.resumed_at < controls.generation_at

        def may_be_originals(generation: int) -> bool:
            """A copy never resolves what it inherited, and a take-over does once a person has resumed it."""
            is_inherited = generation != controls.generation
            return (awaits_resume and is_inherited) or controls.is_from_before_a_copy(generation)

        enlisted = {machine.name for machine in self._view.roster.machines}
        pages = replace(pages, copied_in=controls.copied_in, is_enlisted=wanted.machine in enlisted)
        for incident in (logged.incident for logged in state.leftovers.troubles.values()):
            if incident.machine == wanted.machine or incident.machine not in enlisted:
                pages.troubles.append(incident)

        for name, setting in controls.settings.items():
            if setting.value and role_of(name) in ("pager", "receiver"):
                pages.edits[name] = ReceiverEdit(state.edits.get(name, 0), setting.value)
        for id_, one in state.leftovers.by_id.items():
            if is_own(one.key) and not may_be_originals(one.opened_in):
                pages.leftovers[id_] = one
        for page in state.listed.values():
            if page.resolved and may_be_originals(page.generation):
                pages.others.append(page.number)
            elif is_own(page.key):
                pages.own.append(page)
            elif not page.resolved:
                pages.others.append(page.number)
        return pages

    def _is_reserve(self, machine: str) -> bool:
        worker = self._view.roster.workers.get(machine)
        return worker is not None and worker.machine.holds_log and not self._groups_of(machine)

    def _groups_of(self, machine: str) -> Collection[str]:
        return self._view.roster.groups_on(machine)

    def _group_of(self, key: str) -> str:
        groups = self._view.groups
        return groups[xxhash.xxh3_64_intdigest(key.encode()) % len(groups)]
