"""Which series is which. `succession.h` has the table, and says what each field means."""

import ctypes
import enum
import math
from ctypes import c_bool, c_double, c_int64, c_void_p
from typing import NamedTuple

from galewatch.native.fold import IS_UP
from galewatch.native.layouts import ALWAYS, BY_UP, NEVER
from galewatch.native.library import kernel

_succession = kernel("read_succession", c_void_p, brief=True)
_away_until = kernel("read_away_until", c_void_p, c_double, c_double, c_void_p, brief=True)

ADDRESS, OWNER, LABELS, REPLICA = IS_UP - 1, 0x1FFFF << 32, 0x7F << 49, 0x7F << 56
SITE = LABELS | REPLICA
"""The parts of a target's number. See `evidence/frames/targets.py`."""
NAMESAKES_MAX = 8
"""An address with more `up` series than this is a different machine to each scraper, as `localhost` is."""
BURST_MAX, NEWEST_WEIGHT, DRAINED_PER_S, RECENT_S = 128, 12, 30, 10.0
"""Scrapers whose `up` series have equal labels show only by their pace. A *burst* is a leaky bucket of their
samples, which a pair that scrapes one exporter every second never fills. A recent sample that is not the
newest weighs only 1, since it may be a retry."""
_PLACES = 27
"""`Scrapes.namesakes` has so many bits for other owners' `up` series, each at a hash of its labels. As many
more mark those that were heard beside the owner's. The top bits are the weight of the present burst."""
_HEARD, _OWNER_HEARD, _BURST, _OWNERS_ONLY = (1 << _PLACES) - 1, 1 << 2 * _PLACES, 2 << 2 * _PLACES, -1
_OWNERS_OR_SITES = -2
"""From here down, `Scrapes.namesakes` is this less the weight of its own site's burst."""
_ANY_OF_ITS_SITE, _ANY_AT_ITS_ADDRESS = -1000, -1001
"""It cannot tell its own `up` from many others, so any of their failures may be its exporter's."""
MOVES: dict[bool | str, int] = {"always": ALWAYS, True: BY_UP, False: NEVER}
"""By the policy's `follow_exporters`."""
FAILED = IS_UP
"""In a key: it is only for failed scrapes."""
FAILURES_GRAIN_S = 1.0
"""Of many exporters' failures, one in so long is enough."""


class Succession(enum.IntEnum):
    SAME = 0
    OTHER = 1
    UNSURE = 2


class Up(NamedTuple):
    """A sample of `up`. It has no value if it is a stale marker."""

    target: int
    ts: float
    value: float

    @property
    def keys(self) -> set[int]:
        """It may bear on the series whose `keys_of` has one of these."""
        address, owner = self.target & ADDRESS, self.target & OWNER
        keys = {address, address | owner, site := address | within(SITE, owner)}
        return keys | {address | FAILED, site | FAILED} if self.value == 0 else keys


def within(mask: int, number: int) -> int:
    """Its remainder in these bits, which is never 0."""
    lowest = mask & -mask
    return number * lowest % mask + lowest


def keys_of(target: int, namesakes: int) -> tuple[int, ...]:
    """An `up` must have one of these in common with a series."""
    if namesakes >= 0:
        return (target & ADDRESS,)
    owners, sites = target & (ADDRESS | OWNER), target & (ADDRESS | SITE)
    if namesakes == _ANY_AT_ITS_ADDRESS:
        return owners, target & ADDRESS | FAILED, *[sites] * bool(target & SITE)
    if namesakes == _ANY_OF_ITS_SITE:
        return owners, sites | FAILED
    return (owners,) if namesakes == _OWNERS_ONLY else (owners, sites)


class Scrapes(NamedTuple):
    target: int = 0
    last: float = 0.0
    removed: float = 0.0
    failed_from: float = 0.0
    failed_to: float = 0.0
    namesakes: int = 0
    witness: int = 0
    witness_from: float = 0.0
    witness_to: float = 0.0

    def with_up(self, up: Up, heard: float, settles_s: float, silence_s: float) -> "Scrapes":
        """After a sample of any target's `up`. The series itself was last `heard` then.

        An exporter may report on other hosts than its own, or be relabelled. So every `up` at the series'
        address counts, except those heard beside one that has the series' owner or site. If there are too
        many for the address to mean one exporter, only the owner's counts, or the site's until that is heard.
        While it cannot be told which of many is its own, each failure counts, and no success.
        """
        if up.keys.isdisjoint(keys_of(self.target, self.namesakes)):
            return self
        known, counts = self._with_own(up) if self.namesakes < 0 else self._with_namesake(up)
        if not counts:
            return known._with_anyones(up, silence_s) if known.namesakes <= _ANY_OF_ITS_SITE else known
        return known._with_scrape(up.ts, up.value, heard, settles_s, silence_s)._with_witness(
            up, settles_s, silence_s
        )

    def _with_own(self, up: Up) -> tuple["Scrapes", bool]:
        """And whether that `up` counts. One site too may have many agents at the address."""
        is_owners = up.target & OWNER == self.target & OWNER
        if self.namesakes <= _ANY_OF_ITS_SITE:
            is_sites = within(SITE, up.target & OWNER) == self.target & SITE
            if math.isnan(up.value) or not (is_owners or (is_sites and self.namesakes < _ANY_OF_ITS_SITE)):
                return self, False
            known = Scrapes(self.target) if up.value else self
            return known._replace(namesakes=_OWNERS_ONLY if is_owners else _OWNERS_OR_SITES), True
        if is_owners:
            return self._replace(namesakes=_OWNERS_ONLY), True
        if (burst := self._burst_with(up.ts, _OWNERS_OR_SITES - self.namesakes)) < BURST_MAX:
            return self._replace(namesakes=_OWNERS_OR_SITES - burst), True
        return self._failures_only(_ANY_OF_ITS_SITE), False

    def _with_namesake(self, up: Up) -> tuple["Scrapes", bool]:
        """And whether that `up` counts."""
        burst, names = divmod(self.namesakes, _BURST)
        known, has_ended, counts = self, math.isnan(up.value), True
        is_owners = up.target & OWNER == self.target & OWNER
        if is_owners or within(SITE, up.target & OWNER) == self.target & SITE:
            known = self if names & _OWNER_HEARD or has_ended else Scrapes(self.target)
            if not has_ended and up.ts >= known.last:
                names |= _OWNER_HEARD | (names & _HEARD) << _PLACES
        else:
            bit = 1 << (up.target & (OWNER | LABELS)) % _PLACES
            counts = not names & bit << _PLACES
            names = names & ~bit if has_ended else names | bit
        burst = 0 if is_owners else self._burst_with(up.ts, burst) if counts else burst + 1
        if (names & _HEARD).bit_count() <= NAMESAKES_MAX and burst < BURST_MAX:
            return known._replace(namesakes=names + burst * _BURST), counts
        if not names & _OWNER_HEARD:
            return self._failures_only(_ANY_AT_ITS_ADDRESS), False
        narrowed = _OWNERS_OR_SITES if self.target & SITE else _OWNERS_ONLY
        is_mixed = counts and burst >= BURST_MAX
        return self._failures_only(narrowed) if is_mixed else self._replace(namesakes=narrowed), False

    def _failures_only(self, namesakes: int) -> "Scrapes":
        """The good scrapes that it has heard may be others'. The failed ones may be its own."""
        return Scrapes(self.target, self.failed_to, 0.0, self.failed_from, self.failed_to, namesakes)

    def _with_anyones(self, up: Up, silence_s: float) -> "Scrapes":
        """Since no good scrape is known to be its own, only `silence_s` with no failure ends an outage."""
        if up.value != 0 or self.failed_from <= up.ts < self.failed_to + FAILURES_GRAIN_S:
            return self
        is_new = up.ts > self.failed_to + silence_s
        since, last = up.ts if is_new else min(self.failed_from, up.ts), max(self.failed_to, up.ts)
        return self._replace(last=last, failed_from=since, failed_to=last)

    def _burst_with(self, ts: float, burst: int) -> int:
        """An older sample, as from a scraper that is catching up, says nothing of the pace."""
        gap_s = ts - max(self.last, self.removed, self.witness_to)
        if gap_s > 0:
            return max(0, burst - int(min(gap_s, RECENT_S) * DRAINED_PER_S)) + NEWEST_WEIGHT
        return burst + (gap_s > -RECENT_S)

    def _with_witness(self, up: Up, settles_s: float, silence_s: float) -> "Scrapes":
        """One server of an HA pair that has reached the exporter throughout `settles_s` would have fired its
        alerts again. So the other's failures no longer explain an alert that ended before that time."""
        sender, has_answered = up.target & (LABELS | REPLICA), up.value > 0
        if not has_answered:
            is_twins = sender != self.witness and sender & LABELS == self.witness & LABELS
            return self if is_twins else self._replace(witness=0)
        if not self.witness or up.ts > self.witness_to + silence_s:
            return self._replace(witness=sender, witness_from=max(up.ts, self.failed_to), witness_to=up.ts)
        if sender != self.witness or up.ts <= self.witness_to:
            return self
        settled = up.ts - settles_s
        is_covered = self.witness_from < settled and 0 < self.failed_from < settled
        return self._replace(witness_to=up.ts, failed_from=settled if is_covered else self.failed_from)

    def _with_scrape(
        self, ts: float, value: float, heard: float, settles_s: float, silence_s: float
    ) -> "Scrapes":
        """Failures within `settles_s` of each other are one outage."""
        if math.isnan(value):
            return self._replace(removed=max(self.removed, ts))
        if value:
            # A removed target's address may have gone to another exporter, unless the series is back too.
            is_reused = ts > self.removed >= max(self.last, heard)
            return self if is_reused else self._replace(last=max(self.last, ts))
        had_ended = self.failed_to < self.last and self.failed_to + silence_s + settles_s < ts
        failed_from = ts if had_ended or not self.failed_from else min(self.failed_from, ts)
        return self._replace(
            last=max(self.last, ts), failed_from=failed_from, failed_to=max(self.failed_to, ts)
        )

    def away_until(self, ended_ts: float, silence_s: float) -> float:
        _away_until(ctypes.byref(_Scrapes(*self)), ended_ts, silence_s, ctypes.byref(out := c_double()))
        return out.value


class Handover(NamedTuple):
    are_kin: bool
    were_side_by_side: bool
    holds: bool
    is_carried_on: bool
    moves: int
    old: Scrapes = Scrapes()
    new_target: int = 0
    began: float = 0.0
    time: float = 0.0
    silence_s: float = 0.0

    def judge(self) -> Succession:
        return Succession(_succession(ctypes.byref(_Handover(*self))))


class _Scrapes(ctypes.Structure):
    _fields_ = tuple(
        (name, c_int64 if kind is int else c_double) for name, kind in Scrapes.__annotations__.items()
    )


_C_TYPES = {Scrapes: _Scrapes, int: c_int64, float: c_double, bool: c_bool}


class _Handover(ctypes.Structure):
    _fields_ = tuple((name, _C_TYPES[kind]) for name, kind in Handover.__annotations__.items())
