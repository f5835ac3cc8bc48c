"""How a fold's own numbers for series and slots relate to those of the whole fleet's catalog."""

from typing import Protocol

from galewatch.policy.catalog import Numbers
from galewatch.policy.schema import Subject


class FleetNumbers(Protocol):
    """A number that has no counterpart becomes `STRAY` if it is a series, and `BLANK` if it is a slot."""

    def fleet_number(self, own_series: int, /) -> int: ...

    def fleet_numbers(self, own_series: Numbers, /) -> Numbers: ...

    def own_numbers(self, fleet_series: Numbers, /) -> Numbers: ...

    def fleet_slot(self, of: Subject, own_slot: int, /) -> int: ...

    def fleet_slots(self, of: Subject, own_slots: Numbers, /) -> Numbers: ...

    def own_slots(self, of: Subject, fleet_slots: Numbers, /) -> Numbers: ...


class _Same:
    def fleet_number(self, series: int) -> int:
        return series

    def fleet_numbers(self, series: Numbers) -> Numbers:
        return series

    def fleet_slot(self, of: Subject, slot: int) -> int:
        return slot

    def fleet_slots(self, of: Subject, slots: Numbers) -> Numbers:
        return slots

    own_numbers, own_slots = fleet_numbers, fleet_slots


SAME: FleetNumbers = _Same()
"""For a fold of the whole fleet."""
