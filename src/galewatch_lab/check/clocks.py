"""The clocks of several load machines. A record's times are judged on the first machine's clock.

Each other machine measures its own against that one throughout the load, and leaves `clocks/NUMBER.json`.
Its times are moved by the middle of what it measured, and the checks allow for half the width, and no more.
"""

from collections.abc import Sequence

import msgspec

from galewatch.errors import InvalidInput

ERROR_S_MAX = 0.25
"""With more, the checks of real-time order would pass nearly anything."""


class Offset(msgspec.Struct, frozen=True):
    """Bounds on how far one clock is ahead of another."""

    least_s: float
    most_s: float

    @property
    def middle_s(self) -> float:
        return (self.least_s + self.most_s) / 2

    @property
    def error_s(self) -> float:
        return (self.most_s - self.least_s) / 2

    def __str__(self) -> str:
        return f"{self.middle_s * 1000:+.1f} ± {self.error_s * 1000:.1f} ms"


class Clock(msgspec.Struct, frozen=True):
    """A load machine's clock against the first one's."""

    machine: int
    writers: list[str]
    """The files of `seen/` that it timed."""
    measured: list[Offset]
    """From before its first request until after its last."""

    @property
    def offset(self) -> Offset:
        return Offset(min(each.least_s for each in self.measured), max(each.most_s for each in self.measured))

    def __str__(self) -> str:
        return (
            f"Load machine {self.machine}'s clock against the first's: {self.measured[0]} before the load, "
            f"{self.measured[-1]} after it, and {self.offset} in all {len(self.measured)} measurements."
        )


def error_between(clocks: Sequence[Clock], machines: int) -> float:
    """Returns how far apart the moved times of any two load machines may be, if that can be bounded."""
    if missing := set(range(2, machines + 1)) - {clock.machine for clock in clocks}:
        raise InvalidInput(f"the record has no measurement of load machine {min(missing)}'s clock")
    error_s = sum(sorted(clock.offset.error_s for clock in clocks)[-2:])
    if error_s > ERROR_S_MAX:
        raise InvalidInput(
            f"the load machines' clocks are known only to within {error_s:.2f} s, "
            f"and the order of requests can be judged only within {ERROR_S_MAX} s"
        )
    return error_s
