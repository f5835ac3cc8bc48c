"""Facts, such as a host's `burn_in`: the statement with the latest `ts` holds, however long ago it was."""

import msgspec

STATEMENTS_MAX = 4
"""The earlier ones are kept to tell repeats, and so that a retraction can bring one back."""


class Statement(msgspec.Struct, frozen=True, array_like=True, gc=False, order=True):
    ts: float
    """No later than the log time at which it came."""
    position: int
    sent_ts: float
    value: float


class Fact(msgspec.Struct, frozen=True, array_like=True, gc=False):
    statements: tuple[Statement, ...] = ()
    """In order of `ts`."""
    forgotten: tuple[int, int] | None = None
    """The first and last position of earlier statements that are no longer kept."""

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
        statements, forgotten = sorted((*self.statements, new)), self.forgotten
        if len(statements) > STATEMENTS_MAX or (forgotten and self.statements and statements[0] is new):
            at = statements.pop(0).position
            forgotten = (min(forgotten[0], at), max(forgotten[1], at)) if forgotten else (at, at)
        return Fact(tuple(statements), forgotten)

    def without(self, first: int, last: int) -> "Fact":
        """After the retraction of whatever was stated from `first` to `last`."""
        forgotten = self.forgotten
        if forgotten and first <= forgotten[0] and forgotten[1] <= last:
            forgotten = None
        left = tuple(one for one in self.statements if not first <= one.position <= last)
        return Fact(left, forgotten)

    def says_the_same(self, other: "Fact") -> bool:
        return (self.value, self.in_doubt) == (other.value, other.in_doubt)


NEVER_STATED = Fact()
