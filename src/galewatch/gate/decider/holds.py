"""What a person's hold means for a decider, once the commons has accepted it.

Each change makes the needs and unfinished actions that it covers due, and `rules.py` does the rest. So it
costs in proportion to those, however many healthy targets a selector matches.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from galewatch.gate.decider.context import Component, Context
from galewatch.gate.messages import InventorySummaryChange
from galewatch.gate.records import Hold
from galewatch.gate.rulebook.hold_table import HoldTable
from galewatch.gate.state.controls import Controls, Placed
from galewatch.gate.state.coverage import Coverage
from galewatch.gate.state.incidents import Member
from galewatch.policy.items import HOST
from galewatch.policy.world import split_key, target_key


class Holds(Component):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.table = HoldTable(self._summary, self._clock, self._controls, self._memory.held_members)
        self._on_instances = {
            kind for kind, labels in self._summary.sources.items() if HOST in labels.values()
        }

    def obey(self, order: Hold) -> None:
        self.table.obey(order)
        self._stir([order])

    def place_copies(self, copies: list[Placed]) -> None:
        """Places the holds that new parts of a service inherit."""
        for placed in copies:
            self.table.place(placed)
            self._stir([placed.hold])

    def admit(self, members: list[Member]) -> None:
        """Takes members of incidents that are on hold. Its own are among them, and every host."""
        for incident, key in members:
            self._memory.held_members.setdefault(key, set()).add(incident)
        if members:
            self._stir_members([key for _, key in members])

    def expire(self) -> None:
        if ended := self.table.expire():
            self._stir(ended)

    def follow(self, change: InventorySummaryChange) -> None:
        """A patch makes its own targets due. A host's new labels also bear on the instances there."""
        reads_labels = self.table.coverage.has_selectors("host") or self.table.coverage.held_incidents
        if reads_labels and any(of == "host" for of, _, _ in change.details):
            self._stir_instances()

    def _stir(self, holds: list[Hold]) -> None:
        self._targets.changed.update(target_key(hold.of, hold.target) for hold in holds if hold.target)
        if selectors := [hold for hold in holds if hold.select]:
            self._stir_matching(selectors)
        if incidents := {hold.incident for hold in holds if hold.incident}:
            self._follow_incidents(incidents)
        if any(hold.of == "host" and hold.kind is None for hold in holds):
            self._stir_instances()

    def _follow_incidents(self, incidents: set[int]) -> None:
        """Their holds have changed. It forgets the members of those that have none left."""
        members, released = (
            self._memory.held_members,
            incidents.difference(self.table.coverage.held_incidents),
        )
        self._stir_members(
            keys := [key for key, joined in members.items() if not joined.isdisjoint(incidents)]
        )
        for key in keys:
            members[key] -= released
            if not members[key]:
                del members[key]

    def _stir_members(self, keys: list[str]) -> None:
        self._targets.changed.update(filter(self._targets.states.__contains__, keys))
        for of, target in map(split_key, keys):
            self._cases.stir(self._summary.kinds_on[of], target)
        if any(key.startswith("host:") for key in keys):
            self._stir_instances()

    def _stir_matching(self, holds: Iterable[Hold]) -> None:
        whole = [replace(hold, kind=None, held=True, scope=None) for hold in holds]
        controls = Controls(holds={hold.name: (Placed(hold, 0, 0),) for hold in whole})
        coverage = Coverage(controls, self.table.labels_of)
        sorts = {kind: of for of in {hold.of for hold in whole} for kind in self._summary.kinds_on[of]}
        busy = {(sorts[kind], target) for kind, target in self._cases.by_need if kind in sorts}
        busy.update((act.of, act.target) for act in self._targets.live.values() if act.kind in sorts)
        self._targets.changed.update(target_key(*target) for target in busy if coverage.hold_on(*target))

    def _stir_instances(self) -> None:
        """A hold on a host also covers the instances on it."""
        if kinds := self._on_instances:
            self._cases.due.update(need for need in self._cases.by_need if need.kind in kinds)
            self._targets.changed.update(act.key for act in self._targets.live.values() if act.kind in kinds)
