"""The numbers in the reference world's policy, which a run may change, and the versions of a run."""

from typing import NamedTuple

import msgspec

from galewatch.lab.check.fleet import Fleet


class Terms(msgspec.Struct, frozen=True):
    hold_down_s: float = 30.0
    repeats_max: int = 3
    rack_percent: int = 20
    fleet_percent: int = 15
    error_rate: tuple[float, float] = (0.05, 0.02)
    """A sample is bad above the first number, and good below the second. So for the next two."""
    hw_errors: tuple[float, float] = (10.0, 1.0)
    quota_used: tuple[float, float] = (1.5, 1.0)

    @property
    def thresholds(self) -> list[tuple[float, float]]:
        """In the order of `fleet.SIGNALS`."""
        return [self.hw_errors, self.quota_used, self.error_rate]


class Epoch(NamedTuple):
    """The policy and the inventory that are in force from one position on."""

    position: int
    fleet: Fleet
    terms: Terms
