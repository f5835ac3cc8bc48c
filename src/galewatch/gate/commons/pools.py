"""Numbers the pools into which rules divide the fleet, and tells the counts which pool each target is in."""

from array import array
from collections.abc import Sequence

from galewatch.gate.rulebook.inventory_summary import FleetSummary
from galewatch.gate.rulebook.rule_tables import Grouping
from galewatch.policy.schema import Target


class Pools:
    """The numbers depend on the order in which pools were met, so none is stored or decides any order."""

    def __init__(self, fleet: FleetSummary, groupings: list[Grouping]) -> None:
        self._fleet, self._groupings = fleet, groupings
        self.names = {grouping.label: [""] for grouping in groupings}
        """For each label, its values by number. Targets that lack the label are in pool 0."""
        self._numbers = {label: {"": 0} for label in self.names}
        self.new = [(label, "") for label in self.names]
        """The label and the name of each pool that has been numbered, until the commons takes them."""

    def number(self, label: str, pool: str) -> int:
        numbers = self._numbers[label]
        if pool not in numbers:
            numbers[pool] = len(numbers)
            self.names[label].append(pool)
            self.new.append((label, pool))
        return numbers[pool]

    def columns(self, of: Target, slots: Sequence[int]) -> "array[int]":
        """Returns these targets' pools for each of their sort's groupings by label, end to end."""
        labels = [grouping.label for grouping in self._groupings if grouping.of == of and grouping.label]
        numbers = array("i")
        for label in labels:
            pools = self._fleet.labels_at(of, slots, label)
            known = {pool: self.number(label, pool) for pool in dict.fromkeys(pools)}
            numbers.extend(map(known.__getitem__, pools))
        return numbers
