"""Facts, such as a host's `burn_in`: the statement with the latest `ts` holds, however long ago it was."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

STATEMENTS_MAX = 8
"""The earlier ones are kept to tell repeats, and so that a retraction can bring one back."""

Positions = tuple[int, int]
"""The first and the last of some statements that are no longer kept."""


class Statement(msgspec.Struct, frozen=True, array_like=True, gc=False):
    ts: float
    """No later than the log time at which it came."""
    position: int
    sent_ts: float
    value: float
    echoes: Positions | None = None
    """Those that followed it with the same value."""


class Fact(msgspec.Struct, frozen=True, array_like=True, gc=False):
    statements: tuple[Statement, ...] = ()
    """In order of `ts`."""
    forgotten: Positions | None = None
    """Those before all of these."""

    @property
    def value(self) -> float | None:
        return self.statements[-1].value if self.statements else None

    @property
    def in_doubt(self) -> bool:
        """Whether all that is kept has been retracted, and something had been said before."""
        return not self.statements and self.forgotten is not None

    def stated(self, new: Statement) -> "Fact":
        if any((old.sent_ts, old.value) == (new.sent_ts, new.value) for old in self.statements):
            return self
        kept = sorted((*self.statements, new), key=lambda one: (one.ts, one.position))
        if self.forgotten and self.statements and kept[0] is new:
            return Fact(self.statements, _spanning(self.forgotten, [new]))
        if len(kept) <= STATEMENTS_MAX:
            return Fact(tuple(kept), self.forgotten)
        # A fact that is scraped repeats itself, and that should not push out its earlier values.
        for at in range(1, len(kept) - 1):
            if kept[at - 1].value == kept[at].value == kept[at + 1].value:
                kept[at - 1] = replace(kept[at - 1], echoes=_spanning(kept[at - 1].echoes, [kept.pop(at)]))
                return Fact(tuple(kept), self.forgotten)
        return Fact(tuple(kept[1:]), _spanning(self.forgotten, kept[:1]))

    def without(self, first: int, last: int) -> "Fact":
        """After the retraction of whatever was stated from `first` to `last`."""

        def left_of(some: Positions | None) -> Positions | None:
            return None if some is None or first <= some[0] <= some[1] <= last else some

        kept, forgotten = list[Statement](), left_of(self.forgotten)
        for one in self.statements:
            echoes = left_of(one.echoes)
            if not first <= one.position <= last:
                kept.append(replace(one, echoes=echoes))
            elif echoes:  # One of them may stand, so nothing earlier can be brought back.
                kept, forgotten = [], _spanning(forgotten, [*kept, one])
        return Fact(tuple(kept), forgotten)

    def says_the_same(self, other: "Fact") -> bool:
        return (self.value, self.in_doubt) == (other.value, other.in_doubt)


NEVER_STATED = Fact()


def _spanning(some: Positions | None, more: Sequence[Statement]) -> Positions:
    positions = [*(some or ()), *(at for one in more for at in (one.position, *(one.echoes or ())))]
    return min(positions), max(positions)
