"""A fence's layout: a *rank* in its upper half, and a Unix second, inverted, in its lower half.

So of two fences with one rank, the later is the lower. `gate/decider/fences.py` says why.
"""

_HALF = 1 << 32
RANK_MIN = 1 << 11
"""Up to 0.7.0 a fence was a Unix time in milliseconds, which stays below this rank until the year 2248."""
RANKS_SINCE = 1_700_000_000
"""Counted from here, a Unix second is a rank that fits a signed 64-bit fence."""
RANK_BY_CLOCK_MAX = (1 << 31) - (1 << 24)


def rank_at(second: int) -> int:
    """Returns the rank from which a cluster or a generation that begins at that Unix second counts."""
    return min(max(second - RANKS_SINCE, RANK_MIN), RANK_BY_CLOCK_MAX)


def fence_of(rank: int, time: float) -> int:
    return rank * _HALF + max(0, _HALF - 1 - int(time))


def rank_of(fence: int) -> int:
    return fence // _HALF


def given_at(fence: int) -> int:
    """The Unix second at which this release or an earlier one gave out a fence."""
    return _HALF - 1 - fence % _HALF if rank_of(fence) > RANK_MIN else fence // 1000
