"""What one variant of one series said over time, and from that how it stood when a version was replaced.

`native/trace.h` keeps the stretches. They are dated by their samples, so the answer does not depend on when
the question is asked, except that it may have to wait for samples that are still on their way.
"""

import enum
import math
from collections import defaultdict
from collections.abc import Sequence
from itertools import chain, takewhile

import msgspec
from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import Moment
from galewatch.evidence.retraction import Retraction
from galewatch.native.layouts import CLEAR, FIRING, FORGOTTEN, MIXED, UNKNOWN
from galewatch.native.library import Integers
from galewatch.native.table import ConditionTable
from galewatch.native.table_layout import Rule

LATE_S = 120.0
"""How long samples, notices and patches are waited for."""
MOMENT_S, MOMENT_WAITED_S = 5.0, 10.0
"""A sender that is no more than a moment behind is waited for only briefly, however fast it was sending."""
USUAL_SCRAPE_S = 15.0
_COUNT_MAX = 2**16 - 1
"""A stretch stops counting its samples here."""


class Stretch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """As in `native/trace.h`."""

    first: float
    last: float
    position: int
    gap_s: float
    count: int
    leads: int
    state: int

    def samples_within(self, start: float, end: float) -> int:
        """At least so many."""
        has_first, has_last = start <= self.first, self.last < end
        if (has_first and has_last) or not self.gap_s:
            return self.count
        gaps = (min(end, self.last) - max(start, self.first)) / self.gap_s
        return max(1, math.ceil(gaps - 1e-3)) if has_first or has_last else int(gaps)

    def skips(self, start: float, end: float) -> bool:
        """Whether that period surely lies between two of its samples."""
        if not (self.first < start and end < self.last and self.gap_s):
            return False
        gap_s = self.gap_s * (1 + 1e-6)  # It is stored in single precision.
        before, after = math.ceil((start - self.first) / gap_s), math.ceil((self.last - end) / gap_s)
        return before + after == self.count < _COUNT_MAX


class Trace(msgspec.Struct, frozen=True, array_like=True, gc=False):
    stretches: tuple[Stretch, ...]
    """The oldest first."""
    heard: float = -math.inf
    """The `ts` of its newest sample, even if that has been retracted. An alert is none."""
    pod: int = 0
    interval_s: float = 0.0
    has_ended: bool = False
    """By a stale marker."""
    fired_ts: float = math.inf
    """If it fires."""
    is_alert: bool = False
    variant: int = 0
    born: float = -math.inf
    """If it fired before this, that was an instance whose place it took."""
    by_host: bool = False
    """Its instance is listed, and its samples do not name it."""

    @property
    def calm_samples(self) -> int:
        """How many are not known to have been bad."""
        return sum(one.count for one in self.stretches if one.leads != FIRING)


_decode_traces = msgspec.msgpack.Decoder(list[Trace]).decode
_decode_lists = msgspec.msgpack.Decoder(list[list[Trace]]).decode


def traces_in(table: ConditionTable, rows: bytes) -> list[Trace]:
    """Of copies of a table's rows."""
    return _decode_traces(table.pasts(rows))


def traces_at(table: ConditionTable, slots: Sequence[int]) -> list[list[Trace]]:
    """Of each slot. The rows that silence has ended make one, whose pod is `DROPPED`."""
    return _decode_lists(table.pasts_at(slots))


def traces_of(table: ConditionTable, slots: Integers) -> defaultdict[int, list[Trace]]:
    """By slot, of those that have any."""
    each = zip(listed := slots.tolist(), traces_at(table, listed), strict=True)
    return defaultdict(list, {slot: its for slot, its in each if its})


DROPPED = -1
"""In place of a pod."""
_UNREAD = -1
"""In place of a variant."""


def unread(first: float, last: float) -> Trace:
    """For samples that were not kept or not read, and may have been bad. Later ones do not clear it."""
    return Trace((Stretch(first, last, 0, 0.0, 1, MIXED, FORGOTTEN),), last, variant=_UNREAD)


def continued(early: Sequence[Trace], own: Sequence[Trace], rule: Rule) -> list[Trace]:
    """An instance's traces, from its samples before it was listed and after."""
    found = list(own)
    for first in early:
        its = (at for at, one in enumerate(found) if one.variant == first.variant and one.pod != DROPPED)
        dropped = (at for at, one in enumerate(found) if one.pod == DROPPED)
        if first.variant == _UNREAD or (at := next(chain(its, dropped), None)) is None:
            found.append(first)
        elif found[at].heard > -math.inf:
            found[at] = _joined(first, found[at], rule)
        else:  # It only stood in for another.
            found[at] = first
    return found


def _joined(first: Trace, then: Trace, rule: Rule) -> Trace:
    """The second began from a blank machine, so its states are put right until it has had a whole run."""
    stretches, rest = list(first.stretches), list(then.stretches)
    interval_s = then.interval_s or first.interval_s
    if then.pod == DROPPED and rest[-1].first <= first.heard + rule.samples * interval_s:
        del rest[0]  # Too little has been forgotten to make a run.
    rest = [one for one in rest if one.last > first.heard]
    state = stretches[-1].state if stretches else CLEAR
    run = sum(one.count for one in takewhile(lambda one: one.leads == _away_from(state), stretches[::-1]))
    can_replay = stretches and rule.goes_by_count
    while can_replay and rest and rest[0].leads != MIXED and FORGOTTEN not in (state, rest[0].state):
        one = rest.pop(0)
        run = run + one.count if one.leads == _away_from(state) else 0
        if run >= rule.samples:
            if (short := one.count - (run - rule.samples) - 1) > 0:
                step_s = (one.last - one.first) / (one.count - 1)
                last = one.first + (short - 1) * step_s
                stretches.append(replace(one, last=last, count=short, state=state))
                one = replace(one, first=last + step_s, count=one.count - short)
            state, run = one.leads, 0
        stretches.append(replace(one, state=state))
        if state == one.state == one.leads:
            break
    else:
        if state in (FIRING, FORGOTTEN) or run:  # The merged samples may have completed a bad run.
            rest = unknown_until_a_run(rest, rule)
    stretches += [replace(one, first=max(one.first, math.nextafter(first.heard, math.inf))) for one in rest]
    return replace(
        then,
        stretches=tuple(stretches),
        heard=max(first.heard, then.heard),
        pod=first.pod,
        interval_s=interval_s,
        variant=first.variant,
    )


def unknown_until_a_run(stretches: Sequence[Stretch], rule: Rule) -> list[Stretch]:
    """A machine that began blank is clear with no healthy run, so its merged stretches show no recovery."""
    run, known = 0, len(stretches)
    for at, one in enumerate(stretches):
        run = run + one.count if one.leads == CLEAR else 0
        if one.state == FIRING or _would_clear(run, one, rule):
            known = at
            break
    return [*(replace(one, state=FORGOTTEN) for one in stretches[:known]), *stretches[known:]]


def _would_clear(run: int, last: Stretch, rule: Rule) -> bool:
    """Whether so many healthy samples, which end with this stretch, are surely a whole run."""
    return run >= rule.clears_samples and last.last - last.first >= rule.clears_for_s


def _away_from(state: int) -> int:
    return CLEAR if state == FIRING else FIRING


class TraceStanding(enum.IntEnum):
    UNHEARD = 0
    UNCLEAR = 1
    """Its samples are all bad and too few to fire, or are no longer known."""
    WELL = 2
    FAILING = 3


class SeriesHealth(msgspec.Struct, frozen=True, gc=False):
    """How a trace stood at the end of some period."""

    standing: TraceStanding
    last: float = -math.inf
    """The `ts` of its last sample in the period."""
    calm_to: float = -math.inf
    """The same for the last that was not bad."""
    run: int = 0
    """How many of its last samples lead away from its state."""
    fired_ts: float = math.inf
    proof: tuple[int, int] = 0, 0
    """The first and last position of the run that fired it."""
    dated: float = -math.inf
    """When the newest whole run of bad samples began."""
    is_forgotten: bool = False
    """It is unclear because it fired at some time, which may have been then."""
    by_alert: bool = False
    is_blurred: bool = False
    """`calm_to` is of a stretch whose samples led several ways, so those in the period may all be bad."""
    is_retracted: bool = False
    """All its samples in the period are. They show that the version ran, and outweigh no other's failure."""

    @property
    def rank(self) -> tuple[bool, bool, bool, float]:
        """Of several variants of one instance, the greatest counts. So it is well only if all are."""
        return (
            self.standing is TraceStanding.FAILING,
            self.is_forgotten,
            self.standing is TraceStanding.UNCLEAR,
            self.last,
        )


def word_of(
    trace: Trace,
    rule: Rule,
    start: Moment,
    end: Moment,
    keeps_state: bool,
    retractions: Sequence[Retraction],
    after_reset: range = range(0),
) -> SeriesHealth:
    """With `keeps_state`, a failure from before `start` goes on, as a named pod's does. Samples at the
    positions in `after_reset` met a machine that had been reset at `start`."""
    before = [one for one in trace.stretches if (one.first, one.position) < end]
    if trace.is_alert:
        health = _word_of_alert(before, end[0])
    elif before and trace.pod != DROPPED and _is_quiet_around(before[-1], start[0], end[0]):
        return SeriesHealth(TraceStanding.UNHEARD)
    elif before and (before[-1].last, before[-1].position) >= start:
        health = _word_of_samples(trace, before, rule, start, end[0], keeps_state, retractions, after_reset)
    elif before and _fires_on(trace, before[-1], rule, end[0]):
        health = _word_of_samples(trace, before, rule, start, end[0], True, retractions, after_reset)
        health = replace(health, last=-math.inf)  # It is no sign that the version ran.
    else:
        is_retracted = start[0] < trace.heard < end[0]  # Or its newest sample would be in a stretch.
        return _retracted(trace.heard) if is_retracted else SeriesHealth(TraceStanding.UNHEARD)
    if not retractions:
        return health
    is_failing = health.standing is TraceStanding.FAILING
    if is_failing and not any(one.undermines(health.proof, health.dated) for one in retractions):
        return health
    if health.last == -math.inf:
        return (
            SeriesHealth(TraceStanding.WELL if trace.is_alert else TraceStanding.UNHEARD)
            if is_failing
            else health
        )
    if all(_is_retracted(one, end[0], retractions) for one in before if (one.last, one.position) >= start):
        return _retracted(health.last)
    if is_failing and health.calm_to == -math.inf:  # Only bad samples are left, and they make no run.
        return SeriesHealth(TraceStanding.UNCLEAR, health.last)
    return SeriesHealth(TraceStanding.WELL, health.last, health.last) if is_failing else health


def _is_quiet_around(stretch: Stretch, start: float, end: float) -> bool:
    """Whether it has neither a sample in that period, nor a failure that lasted through it."""
    return stretch.state not in (FIRING, FORGOTTEN) and stretch.skips(start, end)


def _retracted(last: float) -> SeriesHealth:
    return SeriesHealth(TraceStanding.WELL, last, last, is_retracted=True)


def _is_retracted(stretch: Stretch, end: float, retractions: Sequence[Retraction]) -> bool:
    return any(one.undermines((stretch.position,) * 2, min(stretch.last, end)) for one in retractions)


def _fires_on(trace: Trace, last: Stretch, rule: Rule, end: float) -> bool:
    """Whether it still fired at `end`, with no sample since this stretch."""
    is_stale = trace.has_ended and trace.pod != DROPPED and trace.heard < end
    has_lapsed = end - last.last > rule.unknown_after_s
    return last.state == FIRING and not (rule.is_reset_by_deploy or is_stale or has_lapsed)


def _word_of_samples(
    trace: Trace,
    before: list[Stretch],
    rule: Rule,
    start: Moment,
    end: float,
    keeps_state: bool,
    retractions: Sequence[Retraction],
    after_reset: range,
) -> SeriesHealth:
    fired, bad, calm_to, run, is_blurred = None, 0, -math.inf, 0, False
    for at, one in enumerate(before):
        if one.state == FIRING:
            fired = at if fired is None else fired
        elif fired is None or one.state == FORGOTTEN or _shows_recovery(one, rule):
            fired = None
        elif one.state == CLEAR and before[fired].first < start[0]:
            fired = None  # It had fired under the version before.
        elif one.state == UNKNOWN:
            since = before[max(0, fired - 1)].position
            if any(its.overlaps((since, one.position)) for its in retractions):
                fired = None  # That run was retracted, so a later one has a proof of its own.
        if (one.last, one.position) < start:
            continue
        count = one.samples_within(start[0], end)
        run = run + count if one.leads == (CLEAR if fired is not None else FIRING) else 0
        if one.state == FORGOTTEN:
            bad, calm_to = 0, -math.inf
        elif one.leads == FIRING or (one.leads == MIXED and one.state == FIRING):
            bad += count
            if fired is None and _is_retracted(one, end, retractions):
                calm_to, run = min(one.last, end) if calm_to > -math.inf else calm_to, 0
        elif count >= (rule.samples if one.leads == MIXED and count < one.count else 1):
            calm_to, is_blurred = min(one.last, end), one.leads == MIXED
    gap_s = before[-1].gap_s or (before[-1].first - before[-2].last if len(before) > 1 else 0)
    last, run_s = min(before[-1].last, end), (rule.samples - 1) * min(gap_s, trace.interval_s or gap_s)
    if fired is None and run and _is_a_whole_run(before[-1], trace, rule, start[0], end):
        fired, run = len(before) - 1, 0
    if fired is not None:
        first = before[fired]
        is_own_run = fired > 0 and first.first > start[0] and first.position in after_reset
        if keeps_state or is_own_run or bad >= rule.samples or first.first > start[0] + run_s:
            leading = [
                one
                for one in before[max(0, fired - rule.samples + 1) : fired]
                if one.leads == FIRING != one.state
            ]
            proof = min(one.position for one in (*leading, first)), first.position
            fired_ts = min(first.first, trace.fired_ts) if fired == 0 else first.first
            if fired == 0 and bad >= rule.samples and trace.heard > -math.inf:  # By a run of its own.
                fired_ts = max(fired_ts, min(first.first, trace.born))
            return SeriesHealth(TraceStanding.FAILING, last, calm_to, run, fired_ts, proof, last - run_s)
        if calm_to > -math.inf and most_bad_samples(before, start) >= rule.samples:
            return SeriesHealth(TraceStanding.UNCLEAR, last, run=run, is_forgotten=True)
    standing = TraceStanding.WELL if calm_to > -math.inf else TraceStanding.UNCLEAR
    return SeriesHealth(
        standing, last, calm_to, run, is_forgotten=before[-1].state == FORGOTTEN, is_blurred=is_blurred
    )


def _is_a_whole_run(stretch: Stretch, trace: Trace, rule: Rule, start: float, end: float) -> bool:
    """Whether its bad samples in that period are enough to fire. They may not have, since a repeated notice
    that overtakes the first one resets the machine in the middle of a run."""
    is_unbroken = trace.pod != DROPPED and stretch.gap_s < 1.5 * trace.interval_s
    is_counted = rule.goes_by_count and (stretch.leads, stretch.state) == (FIRING, CLEAR)
    return is_unbroken and is_counted and stretch.samples_within(start, end) >= rule.samples


def most_bad_samples(stretches: Sequence[Stretch], start: Moment) -> int:
    """How many there may be since `start`. A stretch that spans it does not say how many came after."""
    return sum(
        one.count - (one.samples_within(-math.inf, start[0]) if one.first < start[0] else 0)
        for one in stretches
        if (one.last, one.position) >= start and one.leads in (FIRING, MIXED)
    )


def _shows_recovery(stretch: Stretch, rule: Rule) -> bool:
    """For one that does not fire. A notice also clears a machine, even if a later one puts its date right."""
    return stretch.leads != FIRING and (stretch.state == CLEAR or _would_clear(stretch.count, stretch, rule))


def _word_of_alert(before: list[Stretch], end: float) -> SeriesHealth:
    """An alert that is not firing says nothing, so it is no sign that a version ran."""
    if not before or (last := before[-1]).state == CLEAR:
        return SeriesHealth(TraceStanding.UNHEARD)
    if last.state == FORGOTTEN:
        return SeriesHealth(TraceStanding.UNCLEAR, is_forgotten=True)
    proof, dated = (last.position,) * 2, min(last.last, end)
    return SeriesHealth(TraceStanding.FAILING, fired_ts=last.first, proof=proof, dated=dated, by_alert=True)


def awaited_until(health: SeriesHealth, trace: Trace, rule: Rule, end: float) -> float:
    """The log time until which samples from before `end` may come that would change the word."""
    interval_s, unheard_s = max(trace.interval_s, rule.scrape_s) or USUAL_SCRAPE_S, end - trace.heard
    if trace.has_ended or unheard_s <= 0 or trace.heard == -math.inf:
        return -math.inf
    if health.standing > TraceStanding.UNHEARD and unheard_s < (rule.samples - health.run) * interval_s:
        return -math.inf
    if unheard_s <= MOMENT_S and not health.run:
        return end + MOMENT_WAITED_S
    return trace.heard + interval_s + min(LATE_S, rule.unknown_after_s)
