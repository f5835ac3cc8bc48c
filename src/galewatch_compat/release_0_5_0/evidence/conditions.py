"""One condition on one variant, as a small state machine that takes samples in order of `ts`."""

import enum
import math
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

import msgspec

from galewatch_compat.release_0_5_0.evidence.variants import Origin, names_its_server, origin_of
from galewatch_compat.release_0_5_0.native.skim import DEPTH, NEVER_QUIET, Range
from galewatch_compat.release_0_5_0.policy.schema import Condition

USUAL_SCRAPE_S = 15.0
PHASE_JITTER_S = 0.01

Sample = tuple[float, int, float]
"""Its `ts`, position and value. The position of one that was quiet when it came is not kept, and is 0."""
Moment = tuple[float, int]
"""A `ts`, and a position that breaks ties."""
LONG_AGO: Moment = -math.inf, 0


class State(enum.StrEnum):
    CLEAR = "clear"
    FIRING = "firing"
    UNKNOWN = "unknown"


CLEAR, FIRING, UNKNOWN = State.CLEAR, State.FIRING, State.UNKNOWN


class Rules(NamedTuple):
    """What a machine goes by, apart from its samples."""

    condition: Condition
    scrape_s: float | None
    """The least time between two real readings. None if the sender never repeats one under a new `ts`."""
    resets: Sequence[Moment]
    """The deploys that reset the condition, oldest first."""


def scrape_s_of(variant: int, declared_s: float | None) -> float | None:
    origin = origin_of(variant)
    if origin == Origin.SCRAPE:
        return declared_s or (None if names_its_server(variant) else 0.0)
    return None if origin == Origin.PLAIN else declared_s or USUAL_SCRAPE_S


class Machine(msgspec.Struct, array_like=True, gc=False):
    """It is changed only as a fresh copy, since a checkpoint may still be encoding the one that is kept."""

    state: State = CLEAR
    proof: tuple[int, int] = 0, 0
    """The first and last position of the run that brought it to this state."""
    dated: float = -math.inf
    """The `ts` at which the newest whole run that agrees with the state began."""
    fired: tuple[float, float] = math.inf, math.inf
    """From which `ts` to which it last fired. A deploy's notice asks. An edit that leaves the state unknown
    does not end it."""
    reset: Moment = LONG_AGO
    last_ts: float = -math.inf
    owed: int = 0
    """While it fires in the place of an instance that left: how many samples it has yet to take."""

    # The newest samples in a row that lead one way, which may be the state's own.
    leads: State | None = None
    times: tuple[float, ...] = ()
    """Of as many of them as make a run."""
    first_ts: float = 0.0
    positions: tuple[int, int] = 0, 0
    """The least and the greatest."""
    longest_gap_s: float = 0.0
    pair_interval_s: float = 0.0
    """If two servers have taken turns in it."""

    gaps_s: tuple[float, float, float] = math.inf, math.inf, math.inf
    """Between the last four samples, whichever way those led. Infinite where there was no sample."""

    @property
    def has_yet_to_clear(self) -> bool:
        return self.fired[0] < self.fired[1] == math.inf

    @property
    def toward(self) -> State | None:
        return None if self.leads is self.state else self.leads

    def after(self, samples: Iterable[Sample], rules: Rules, position: int) -> "Machine":
        """A copy that has taken these samples, and the deploys before them. The log is at `position`."""
        machine: Machine = self.__copy__()  # type: ignore[attr-defined]
        resets = rules.resets
        for ts, at, value in samples:
            if resets and machine.reset < resets[-1]:
                machine.take_deploys(resets, (ts, at))
            if ts >= machine.reset[0] and ts != -math.inf:
                machine._take(ts, at, value, rules, position)
                if machine.owed and not math.isnan(value):
                    machine._pay(ts, rules.condition)
        return machine

    def take_deploys(self, resets: Sequence[Moment], before: Moment = (math.inf, 0)) -> None:
        for reset in resets:
            if self.reset < reset < before:
                ts, self.reset = reset[0], reset
                # A notice may come so late that a whole run dated after it has left the buffer already.
                if self.dated <= ts:
                    self._become(CLEAR, ts)
                    self.proof, self.dated, self.owed = (0, 0), -math.inf, 0
                if self.first_ts <= ts:
                    self.end_run()

    def end_run(self) -> None:
        self.leads, self.times, self.first_ts, self.positions, self.longest_gap_s = None, (), 0.0, (0, 0), 0.0
        self.pair_interval_s = 0.0

    def _take(self, ts: float, at: int, value: float, rules: Rules, position: int) -> None:
        condition, gap_s, self.last_ts = rules.condition, ts - self.last_ts, ts
        earlier_gaps_s, self.gaps_s = self.gaps_s, (self.gaps_s[1], self.gaps_s[2], gap_s)
        pair_s = _interval_of_pair(*earlier_gaps_s, gap_s) if rules.scrape_s == 0 else 0.0
        leads = leads_to(condition, value)
        if leads is None:
            self.end_run()
            return
        length = condition.samples
        if leads is self.leads:
            self.times, (least, greatest) = (*self.times, ts)[-length:], self.positions
            self.positions, self.longest_gap_s = (
                (min(least, at), max(greatest, at)),
                max(self.longest_gap_s, gap_s),
            )
            self.pair_interval_s = max(self.pair_interval_s, pair_s)
        else:
            self.leads, self.times, self.first_ts, self.positions = leads, (ts,), ts, (at, at)
            # An interval recurs, and a pause does not.
            self.longest_gap_s = min(gap_s, max(earlier_gaps_s), USUAL_SCRAPE_S) if gap_s < math.inf else 0.0
            self.pair_interval_s = 0.0
        if leads is not self.state and len(self.times) == length and self._spans_enough(rules):
            self._become(leads, ts)
            self.proof = self.positions if self.positions[0] else (0, position)
        if leads is self.state and len(self.times) == length:
            self.dated = self.times[0]

    def _pay(self, ts: float, condition: Condition) -> None:
        self.owed -= 1
        if not self.owed and not (self.leads is self.state and len(self.times) == condition.samples):
            self._become(CLEAR, ts)
            self.proof, self.dated = (0, 0), -math.inf

    def _spans_enough(self, rules: Rules) -> bool:
        """Whether the run lasts as long as so many real scrapes would.

        Copies of one reading come close together, so the longest gap is the best guess at the interval. Half
        an interval is allowed for jitter.
        """
        if rules.scrape_s is None:
            return True
        gaps = rules.condition.samples - 1
        return self.last_ts - self.first_ts >= max(
            (gaps - 0.5) * self.longest_gap_s, 0.99 * gaps * (rules.scrape_s or self.pair_interval_s)
        )

    def _become(self, state: State, ts: float) -> None:
        if state is FIRING:
            self.fired = ts, math.inf
        elif self.has_yet_to_clear:
            self.fired = self.fired[0], ts
        self.state = state


def _interval_of_pair(before_s: float, first_s: float, second_s: float, third_s: float) -> float:
    """The scrape interval, if three gaps in a row are those of two servers that take turns. Otherwise 0.

    Each server keeps its own phase to within milliseconds, so the gaps alternate, and two of them add up to
    the interval, which is in whole seconds. One server's jitter does not look like that. A missed
    scrape does, so the middle gap counts as no longer than the one in its place a turn before.
    """
    second_s = min(second_s, before_s)
    interval_s = second_s + third_s
    repeats = first_s > 0 and abs(first_s - third_s) <= PHASE_JITTER_S
    alternates = repeats and abs(second_s - third_s) > 2 * PHASE_JITTER_S
    is_whole = interval_s < math.inf and abs(math.remainder(interval_s, 1)) <= PHASE_JITTER_S
    return interval_s if alternates and is_whole else 0.0


def leads_to(condition: Condition, value: float) -> State | None:
    if condition.fires.met_by(value):
        return FIRING
    return CLEAR if condition.clears.met_by(value) else None


def quiet_range(states: Collection[tuple[Condition, State]], newest: float) -> Range:
    """The values that change nothing in these states, once the whole buffer is made of them.

    While a condition fires, they all lie on `newest`'s side of its threshold, so that `dated` stays exact.
    """
    low, high, admits_no_value = -math.inf, math.inf, True
    long = [condition for condition, state in states if state is CLEAR and condition.samples > DEPTH]
    for condition, state in states:
        fires, clears = condition.fires, condition.clears
        if state is FIRING and fires.met_by(newest):
            if condition.samples > DEPTH:
                return NEVER_QUIET
            admits_no_value = False
            if fires.above is not None:
                low = max(low, math.nextafter(fires.above, math.inf))
            elif fires.below is not None:
                high = min(high, math.nextafter(fires.below, -math.inf))
            continue
        for threshold in (fires,) if state is CLEAR else (fires, clears):
            if threshold.above is not None:
                high = min(high, threshold.above)
            elif threshold.below is not None:
                low = max(low, threshold.below)
    if long:
        return Range(low, high, admits_no_value, DEPTH, *_clearing(long), max(one.samples for one in long))
    return Range(low, high, admits_no_value)


def recovering_range(conditions: Collection[Condition]) -> Range:
    """The samples that begin to clear all of these in an empty buffer, and are too few to finish."""
    return Range(*_clearing(conditions), False, min([DEPTH, *(one.samples for one in conditions)]) - 1)


def _clearing(conditions: Iterable[Condition]) -> tuple[float, float]:
    """The lowest and highest value that clears them all."""
    low, high = -math.inf, math.inf
    for clears in (condition.clears for condition in conditions):
        if clears.above is not None:
            low = max(low, math.nextafter(clears.above, math.inf))
        elif clears.below is not None:
            high = min(high, math.nextafter(clears.below, -math.inf))
    return low, high
