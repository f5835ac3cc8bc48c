"""Each executor's share of the actions and pages.

An action or a page is offered to one executor in each zone: that of the machine which holds a group chosen by
hash. So executors grow and heal with the placement of groups. An executor also hears of the actions that it
names, so one that is under way stays with its claimant when the groups move. Which executors hear of an
action never affects safety: the first claim in the log wins.

A log member that holds no group is in reserve, since the workers may all be unable to use the actuator or the
pager. It hears of each action that has lasted a while, and of every page.
"""

from collections import deque
from collections.abc import Collection
from itertools import islice

import xxhash

from galewatch.gate.gate import Gate
from galewatch.gate.output import Output
from galewatch.gate.records import role_of
from galewatch.gate.state.actions import Act
from galewatch.gate.work import Pages, PagesWanted, Work, WorkWanted

NOTICES_LISTED_MAX = 1000
ACT_CHANGES_KEPT = 20_000
RESERVE_AFTER_S = 5.0
"""Every zone's worker has had its turn by then."""


class Dispatcher:
    def __init__(self, gate: Gate) -> None:
        self._gate = gate
        self._changes: deque[tuple[int, str, Act]] = deque()
        self._placement = gate.memory.roster.placements
        self._changes_from = self._paged_index = self.newest_index = gate.clock.index

    def publish(self, output: Output) -> None:
        index, placement = self._gate.clock.index, self._gate.memory.roster.placements
        if placement != self._placement:
            self._changes.clear()
            self._placement, self._changes_from, self._paged_index = placement, index, index
        self._changes.extend((index, self._group_of(act.id), act) for act in output.acts.values())
        while len(self._changes) > ACT_CHANGES_KEPT:
            self._changes_from = self._changes.popleft()[0]
        if output.paged:
            self._paged_index = index
        if output.acts or output.paged or output.ordered or self._changes_from == index:
            self.newest_index = index

    def work(self, wanted: WorkWanted) -> Work:
        gate, workers, after = self._gate, self._gate.memory.roster.workers, wanted.after
        groups, held = self._groups_of(wanted.machine), set(wanted.held)
        acts, whole = {}, not after or after < self._changes_from
        if whole:
            acts = {
                a.id: a
                for a in gate.arbiter.targets.live.values()
                if a.id in held or self._group_of(a.id) in groups
            }
        for index, group, act in () if whole else reversed(self._changes):
            if index <= after:
                break
            if group in groups or act.id in held:
                acts.setdefault(act.id, act)  # The newest change comes first, and may be the action's end.
        if self._is_reserve(wanted.machine):
            for act in gate.arbiter.targets.live.values():
                has_lasted = gate.clock.time - act.waiting_since >= RESERVE_AFTER_S
                if has_lasted and act.approve_by is None and act.id not in held:
                    acts[act.id] = act
        return Work(
            index=gate.clock.index,
            position=gate.clock.position,
            whole=whole,
            acts=list(acts.values()),
            settings={name: s.value for name, s in gate.memory.controls.settings.items() if s.value},
            paged_index=self._paged_index,
            zones=sorted({w.machine.zone for w in workers.values() if w.groups and w.is_heard(gate.clock)}),
            machines=len(gate.memory.roster.machines),
            named_actuators=dict(gate.memory.controls.named_actuators),
        )

    def pages(self, wanted: PagesWanted) -> Pages:
        has_pager = bool(self._gate.memory.controls.setting("pager"))
        groups, is_reserve = self._groups_of(wanted.machine), self._is_reserve(wanted.machine)
        controls, waiting = self._gate.memory.controls, self._gate.memory.pages.notices.values()
        notices = {
            name: list(islice((one for one in waiting if name in one.owed), NOTICES_LISTED_MAX))
            for name in controls.settings
            if role_of(name) == "receiver" and (is_reserve or (groups and self._group_of(name) in groups))
        }
        pages = Pages(
            self._gate.clock.index, [], [], has_pager, is_reserve, notices, controls.setting("console")
        )
        for page in self._gate.memory.pages.listed.values():
            if is_reserve or (groups and self._group_of(page.key) in groups):
                pages.own.append(page)
            elif not page.resolved:
                pages.others.append(page.number)
        return pages

    def _is_reserve(self, machine: str) -> bool:
        worker = self._gate.memory.roster.workers.get(machine)
        return worker is not None and worker.machine.holds_log and not self._groups_of(machine)

    def _groups_of(self, machine: str) -> Collection[str]:
        return self._gate.memory.roster.groups_on(machine)

    def _group_of(self, key: str) -> str:
        groups = self._gate.world.groups
        return groups[xxhash.xxh3_64_intdigest(key.encode()) % len(groups)]
