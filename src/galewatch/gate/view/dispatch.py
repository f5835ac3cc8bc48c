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
from itertools import compress, islice, takewhile
from operator import attrgetter
from typing import NamedTuple

import xxhash
from msgspec.structs import replace

from galewatch.gate.api import InForceShare
from galewatch.gate.output import Output
from galewatch.gate.records import role_of
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.view.view import GateView
from galewatch.gate.work import (
    ExecutorPages,
    ExecutorWork,
    PagesWanted,
    ReceiverEdit,
    WorkWanted,
)

NOTICES_LISTED_MAX = 1000
ACT_CHANGES_KEPT, ACT_CHANGES_KEPT_S = 20_000, 60.0
"""An executor that is further behind gets all its unfinished actions afresh."""
ALL_CHANGES_KEPT_S = 3.0
"""However many there are. In a large storm, an executor would otherwise always be too far behind."""
RESERVE_AFTER_S = 5.0
"""Every zone's worker has had its turn by then."""
_ACTION = attrgetter("action")


class _Changes(NamedTuple):
    """The actions that one pass changed."""

    log_index: int
    steady: float
    acts: dict[str, ActionRecord]
    groups: list[str]
    """The group of each of `acts`, in order."""
    lasted: list[str]
    """The actions of which the reserves must now hear."""


class Dispatcher:
    def __init__(self, view: GateView) -> None:
        self._view = view
        self._changes, self._changes_count = deque[_Changes](), 0
        self._placement, self._workers = view.roster.placements, view.roster.workers
        self._placed_for, self._placed = view.roster.workers, dict[str, frozenset[str]]()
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
            self._changes, self._changes_count = deque(), 0
            self._placement, self._changes_from, self._paged_index = placement, index, index
        lasted = self._newly_lasted(output.acts.values())
        if output.acts or lasted:
            self._changes.append(_Changes(index, now, output.acts, self._groups_for(output.acts), lasted))
            self._changes_count += len(output.acts) + len(lasted)
        self._forget_old_changes(now)
        # A machine that has left may have had incidents, which the others must now hear of.
        before, self._workers = self._workers, self._view.roster.workers
        if output.paged or (before is not self._workers and before.keys() != self._workers.keys()):
            self._paged_index = self.newest_index = index
        if (changed_at := self._view.memory.controls.sites_changed_at) != self._sites_changed_at:
            self._sites_changed_at, self._sites_index = changed_at, index
        if output.acts or lasted or output.ordered or self._changes_from == index:
            self.newest_index = index

    def _forget_old_changes(self, now: float) -> None:
        while self._changes:
            kept_s = ALL_CHANGES_KEPT_S if self._changes_count > ACT_CHANGES_KEPT else ACT_CHANGES_KEPT_S
            if self._changes[0].steady + kept_s >= now:
                return
            oldest = self._changes.popleft()
            self._changes_from = oldest.log_index
            self._changes_count -= len(oldest.acts) + len(oldest.lasted)

    def _newly_lasted(self, changed: Iterable[ActionRecord]) -> list[str]:
        """Returns the actions of which the reserves must now hear."""
        due_at, time, lasted = self._due_at, self._view.clock.time, []
        for act in changed:
            if act.finished is not None or act.approve_by is not None:
                due_at.pop(act.id, None)
            elif (was := due_at.get(act.id)) != (at := act.waiting_since + RESERVE_AFTER_S):
                due_at[act.id] = at
                if was is None or not time < was < at:  # Otherwise its earlier timer will find the new time.
                    heapq.heappush(self._due, (at, act.id))
        while self._due and self._due[0][0] <= time:
            _, action = heapq.heappop(self._due)
            if (due := due_at.get(action)) is not None and due > time:
                heapq.heappush(self._due, (due, action))
            elif due is not None:
                lasted.append(action)
        return lasted

    def work(self, wanted: WorkWanted) -> ExecutorWork:
        view, workers, after = self._view, self._view.roster.workers, wanted.after
        is_reserve, held = self._is_reserve(wanted.machine), set(wanted.held)
        groups, whole = self._groups_of(wanted.machine), not after or after < self._changes_from
        if whole:
            if is_reserve:
                held.update(action for action, at in self._due_at.items() if at <= view.clock.time)
            acts = _share_of(view.live, self._groups_for(view.live), groups, held)
        else:
            acts, unheard = {}, list(takewhile(lambda new: new.log_index > after, reversed(self._changes)))
            for changes in reversed(unheard):
                acts |= _share_of(changes.acts, changes.groups, groups, held)
            lasted = (action for changes in unheard for action in changes.lasted) if is_reserve else ()
            acts |= {action: view.live[action] for action in lasted if action in view.live}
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

    def in_force(self, machine: str) -> InForceShare:
        """Returns a machine's share of the actions that are in force.

        A reserve has a share in every one, since the workers may be unable to use the actuator.
        """
        view, groups = self._view, self._groups_of(machine)
        view.effects.refresh()
        own = view.effects.real_in_force()
        if not self._is_reserve(machine):
            own = list(compress(own, map(groups.__contains__, self._groups_for(map(_ACTION, own)))))
        # A pending action has not touched its target, and may wait long for approval.
        started = [act for act in view.live.values() if act.state != "pending"]
        busy = {act.target for act in started}
        return InForceShare(
            [force for force in own if not force.is_bypassed and force.target not in busy],
            [act.target for act in started if act.state == "claimed" and act.reverts is not None],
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
            if page.goes_nowhere:
                continue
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
        """Returns the groups on a machine as one set, which is made once for each placement."""
        if self._placed_for is not (workers := self._view.roster.workers):
            self._placed_for, self._placed = workers, {}
        if machine not in self._placed:
            self._placed[machine] = frozenset(self._view.roster.groups_on(machine))
        return self._placed[machine]

    def _group_of(self, key: str) -> str:
        return self._groups_for([key])[0]

    def _groups_for(self, keys: Iterable[str]) -> list[str]:
        groups, count = self._view.groups, len(self._view.groups)
        return [groups[number % count] for number in map(xxhash.xxh3_64_intdigest, map(str.encode, keys))]


def _share_of(
    acts: dict[str, ActionRecord], groups: list[str], own_groups: Collection[str], held: set[str]
) -> dict[str, ActionRecord]:
    """Picks one executor's actions, with no step of Python for another's. `groups` has each action's."""
    share = dict(compress(acts.items(), map(own_groups.__contains__, groups)))
    return share | {action: acts[action] for action in sorted((acts.keys() & held).difference(share))}
