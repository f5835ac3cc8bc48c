"""The conditions that follow from a series' history, by definition.

The product keeps only a few samples of a series, so after an edit or a very late deploy notice it
cannot always know what the whole history says. Until the next run, the checker then has *doubts*: other
states that the product may hold. An action is allowed if some such state supports it, and required only if
all do.
"""

import enum
import math
from bisect import bisect_left
from collections.abc import Iterable
from functools import cache
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch_lab.check.evidence.stretch import Happened, Interval, Place, Reset
from galewatch_lab.check.policy import WINDOW, Condition, Run, less_jitter


class State(enum.IntEnum):
    """A set of states is an `int` with their bits."""

    CLEAR = 1
    FIRING = 2
    UNKNOWN = 4


_NO_DOUBT = 0


class Veil(enum.IntEnum):
    """Whether something hides a series' state, such as that its sender is behind."""

    NONE = 0
    POSSIBLE = 1
    SURE = 2


class Fired(NamedTuple):
    """When a series last began to fire. If it has been in doubt since, that may have been later."""

    date: float
    is_sure: bool


class _Reading(msgspec.Struct, frozen=True, gc=False):
    """A condition after some part of the history."""

    state: State = State.CLEAR
    says: State | None = None
    """The state that the current run leads to."""
    run: int = 0
    """Counted only until it has enough samples."""
    onset: int = 0
    """The position of the first sample of the run that brought the state about."""
    borrowed: int = 0
    """For the successor of an instance that left while firing: how many samples it is short of a run."""
    fired: float = -math.inf
    """The date of the sample that last made it fire."""
    is_whole: bool = False
    """Whether the current run is long enough to bring its state about."""
    began: float = -math.inf
    """The date of the current run's first sample."""
    bad: int = 0
    """For `out_of`: a bit for each of the last samples that met `fires`, the newest lowest."""


_SILENT = _Reading(State.UNKNOWN)


@cache
def _terms(condition: Condition) -> tuple[Interval, Interval, dict[State, Run], bool]:
    """Worked out once, since a fleet has millions of folds."""
    runs = {State.FIRING: condition.firing_run, State.CLEAR: condition.clearing_run}
    return condition.fires.interval, condition.clears.interval, runs, condition.is_plain


class Fold:
    """One condition over one history."""

    ended = _behind = Veil.NONE
    """Under either veil it reads unknown, though its samples go on counting."""
    _has_ailed = Veil.NONE
    """Whether it has been other than clear since its sender fell behind."""
    undos_wait = Veil.NONE
    """For an alert that has resolved: whether that is still no proof enough for an undo."""
    is_resolved = False
    """It is an alert that has resolved, and so sends nothing more."""
    caught_up_at = -math.inf
    """The log time at which its last wait for a backlog ended."""
    _reset_at = -math.inf
    """The date of the last deploy that may reset it."""
    _moved_run_from = -math.inf
    """The date of the first sample of the last run that may have gone on across its exporter's move."""
    may_be_replaced = False
    """Another exporter's series may have taken its place."""

    def __init__(self, condition: Condition, happened: list[Happened]) -> None:
        self.condition, self._happened = condition, happened
        self._fires, self._clears, self._runs, self._is_plain = _terms(condition)
        self._readings = [_Reading()]
        """Before the first thing that happened, and after each."""
        self._doubts, self._doubted_at = _NO_DOUBT, 0
        self._fired_before_edit = False
        """While its doubts last, a deploy may find the series failing as an earlier definition did."""
        self._is_blurred = False
        """While its doubts last, the product may have read other values."""
        self._predecessor: Fold | None = None
        self._doubts_at: dict[int, int] = {}
        """What they were at each deploy's notice."""
        self._unsure_resets: tuple[int, ...] = ()
        """The positions of notices that may only have repeated the version that ran."""

    @property
    def state(self) -> State:
        return self._readings[-1].state

    @property
    def remembered_state(self) -> State:
        """Without the labelled series that fell silent while clear."""
        return self.state

    @property
    def possible(self) -> int:
        states = self._readings[-1].state | self._doubts
        if self.ended or self._behind:
            return State.UNKNOWN if self._veil is Veil.SURE else states | State.UNKNOWN * bool(self._veil)
        return states

    @property
    def _veil(self) -> Veil:
        """A series that has been clear throughout is not held back for being late."""
        may_be_reset = self.state is State.CLEAR and self.condition.reset_by_deploy
        return max(
            self.ended, min(self._behind, self._has_ailed, Veil.POSSIBLE if may_be_reset else Veil.SURE)
        )

    @property
    def may_resume(self) -> bool:
        """Whether it is unknown for a reason that may pass by itself.

        That ends once all its variants have fallen silent. One that still reports may be a successor.
        """
        variants = self._variants
        is_heard = any(fold.state | fold._doubts != State.UNKNOWN for fold in variants)
        return is_heard and any(fold._veil for fold in variants)

    @property
    def _variants(self) -> list["Fold"]:
        return [self]

    @property
    def is_held_firing(self) -> bool:
        """Whether it would surely fire, were its sender not behind."""
        return self._behind is Veil.SURE and self.state | self._doubts == State.FIRING

    def expect_late_sample(self) -> None:
        if self.state | self._doubts != State.CLEAR:
            self._has_ailed = max(self._has_ailed, Veil.POSSIBLE)

    def follow_wait(self, behind: Veil, time: float) -> None:
        if self._behind and not behind:
            self.caught_up_at = time
        self._behind, states = behind, self.state | self._doubts
        # Where the sender may have caught up, what the series did before then may no longer count.
        self._has_ailed = min(self._has_ailed, behind)
        if behind and states != State.CLEAR:
            self._has_ailed = max(self._has_ailed, Veil.POSSIBLE if states & State.CLEAR else Veil.SURE)

    def set_interval(self, interval_s: float) -> None:
        """From now on a run must last as long as that many scrapes, give or take their jitter."""
        if self.condition.out_of:
            raise InvalidInput(f"the checker cannot judge `out_of` on a scraped series: {self.condition}")
        self._runs = {
            state: Run(run.samples, max(run.span_s, less_jitter((run.samples - 1) * interval_s)))
            for state, run in self._runs.items()
        }
        self._is_plain = False

    @property
    def onset(self) -> int:
        return self._readings[-1].onset

    @property
    def fired(self) -> Fired:
        return self._fired(self._readings[-1])

    def supports_an_undo(self, surely: bool) -> bool:
        return self.undos_wait is Veil.NONE if surely else self.undos_wait is not Veil.SURE

    def may_fire_by(self, dates: list[float], position: int) -> None:
        """Bad samples of these dates, some from the address that its exporter has left, may make a run.

        As at one address, the run consists of the fewest samples that end with the newest.
        """
        needed, span_s = self._runs[State.FIRING]
        newest_first = sorted(dates, reverse=True)
        starts = [date for date in newest_first[needed - 1 :] if newest_first[0] - date >= span_s]
        if self.state is not State.FIRING and starts:
            self.doubt(State.FIRING, position)
            self._moved_run_from = starts[0]

    def _fired(self, reading: _Reading) -> Fired:
        return Fired(reading.fired, is_sure=not self._doubted_at or self._doubted_at < reading.onset)

    def before(self, date: float, position: int) -> tuple[int, Fired]:
        """`possible` and `fired` just before a deploy with this date, whose notice is at this position."""
        at = bisect_left(self._happened, (date, position))
        reading, doubts = self._readings[at], self._doubts_at.get(position, _NO_DOUBT)
        # One that fired and fell silent has not recovered. That is in doubt once it has spoken again.
        while at and self._readings[at].state is State.UNKNOWN and not self._resets(self._happened[at - 1]):
            at -= 1
        known = self._readings[at]
        if known.state is State.FIRING and known is not reading:
            reading, doubts = known, doubts | (_NO_DOUBT if reading is _SILENT else State.UNKNOWN)
        return reading.state | doubts, self._fired(reading)

    def _resets(self, happened: Happened) -> bool:
        """Whether it surely passed the series to another version. Earlier errors stay with the old one."""
        is_sure = happened.reset is Reset.ALWAYS and happened.position not in self._unsure_resets
        return is_sure and self.condition.reset_by_deploy

    def note_deploy(self, deploy: Happened, late: bool, surely_resets: bool) -> None:
        """`late` is for a notice that is older than the last few samples."""
        date, position = deploy[:2]
        self._doubts_at[position] = self._doubts | (State.FIRING if self._fired_before_edit else _NO_DOUBT)
        if late and any(each.what == "deploy" and each.date > date for each in self._happened):
            self._doubts_at = dict.fromkeys(self._doubts_at, sum(State))
        if not self.condition.reset_by_deploy or deploy.reset is Reset.NEVER:
            return
        if not surely_resets:
            self._unsure_resets += (position,)
            self.doubt(self.state | (self._readings[-1].says or 0), position)
        if late and self.state is not State.CLEAR:
            self.doubt(State.CLEAR | State.UNKNOWN, position)

    def note_retraction(self, position: int) -> None:
        """The product may know too little to work its state out again, or a deploy's. And healthy samples
        that the sieve dropped may stand in for those that are gone."""
        was, is_borrowed = self.state, self._readings[-1].borrowed
        self.refold(0)
        may_be_clear = was is State.CLEAR or is_borrowed
        self.doubt(State.UNKNOWN | (State.CLEAR if may_be_clear else _NO_DOUBT), position)
        self._doubts_at = dict.fromkeys(self._doubts_at, sum(State))

    @property
    def may_be_forgotten(self) -> bool:
        """Whether it is unknown, and need not owe a healthy run."""
        if self.may_be_replaced:
            return True
        if self.state is not State.UNKNOWN:
            return False
        known = max(at for at, each in enumerate(self._readings) if each.state is not State.UNKNOWN)
        was_reset = self.condition.reset_by_deploy and any(
            each.reset is not Reset.NEVER for each in self._happened[known:]
        )
        return self._readings[known].state is State.CLEAR or bool(self._doubts) or was_reset

    @property
    def was_clear(self) -> bool:
        """Whether its last known state is clear."""
        known = (each.state for each in reversed(self._readings) if each.state is not State.UNKNOWN)
        return next(known, None) is State.CLEAR

    def is_unwell(self, surely: bool) -> bool:
        """Whether it fires, or is unknown and has had no whole healthy run since it fired."""
        states = self.state | self._doubts
        if surely:
            is_unknown = states == State.UNKNOWN and not self.may_be_forgotten
            return is_unknown or (states == State.FIRING and not self.may_be_replaced)
        if states & State.FIRING or not states & State.UNKNOWN:
            return bool(states & State.FIRING)
        for each in reversed(self._readings):
            if each.state is State.FIRING or self._doubts:
                return True
            if each.says is State.CLEAR and each.is_whole:
                break
        return False

    def was_well_since(self, position: int) -> bool:
        """Whether a whole healthy run was completed after that position."""
        return any(
            happened.position > position and reading.says is State.CLEAR and reading.is_whole
            for happened, reading in zip(reversed(self._happened), reversed(self._readings), strict=False)
        )

    def ends_in_a_healthy_run(self, after: float, surely: bool) -> bool:
        """Says whether its newest samples are a whole healthy run, of which the oldest is dated later."""
        if self._is_blurred:
            return not surely
        last = self._readings[-1]
        is_whole = last.says is State.CLEAR and last.is_whole
        return is_whole and self._run_to(len(self._happened) - 1)[-1].date > after

    def has_run_since(self, date: float, surely: bool) -> bool:
        """Whether samples from that date on make a whole run for its present state.

        The product need not keep track of a healthy series beyond its last few samples.
        """
        if date == -math.inf or (self.is_resolved and not surely):
            return True
        if not surely and self._doubts & State.FIRING and self._moved_run_from >= date:
            return True
        first, end = bisect_left(self._happened, (date,)), len(self._happened)
        if self._readings[-1].borrowed and self._predecessor:
            return self._predecessor.has_run_since(date, surely)
        if self._is_blurred and not surely:
            return end - first >= min(run.samples for run in self._runs.values())
        if surely and self.state is State.CLEAR:
            needed, span_s = self._runs[State.CLEAR]
            first = max(first, end - 1) if needed <= WINDOW and not span_s else end
        for at in reversed(range(first, end)):
            reading = self._readings[at + 1]
            if surely and reading.onset != self.onset:
                break
            if reading.says is self.state and reading.is_whole:
                if self._run_to(at)[-1].date >= date:
                    return True
                break
        return not surely and self._has_run_across_notices(date)

    def shows_since(self, state: State, date: float, surely: bool) -> bool:
        """As `has_run_since`, for a series that may be in that state."""
        return self.has_run_since(date, surely)

    def _has_run_across_notices(self, date: float) -> bool:
        """If those that may only have repeated the version that ran reset nothing."""
        if not self._unsure_resets:
            return False
        unreset = Fold(self.condition, [e for e in self._happened if e.position not in self._unsure_resets])
        unreset.refold(0)
        return unreset.state is self.state and unreset.has_run_since(date, surely=False)

    def has_run_since_a_reset(self) -> bool:
        """Whether samples show its present state, and not only a deploy."""
        return not self.condition.reset_by_deploy or self.has_run_since(self._reset_at, surely=False)

    def outlasts_a_reset(self, surely: bool) -> bool:
        """Says whether an undo may rest on it. If deploys reset it, that takes a whole run since the last."""
        if not self.condition.reset_by_deploy:
            return True
        if surely:
            return self.has_run_since(max(self._reset_at, 0), surely=True)
        if self.possible != State.CLEAR or self.has_run_since_a_reset():
            return True
        return bool(self._unsure_resets) and self.has_run_since(self._surely_reset_at(), surely=False)

    def _surely_reset_at(self) -> float:
        """Returns the date of the last deploy that may reset it, among those that cannot be mere repeats."""
        resets = (each for each in reversed(self._happened) if each.reset is not Reset.NEVER)
        return next((each.date for each in resets if each.position not in self._unsure_resets), -math.inf)

    def succeed(self, predecessor: "Fold") -> None:
        """A new series counts as firing in that one's place, until it has as many samples as a run."""
        self._predecessor = predecessor
        self._readings[0] = _Reading(
            State.FIRING,
            onset=predecessor.onset,
            borrowed=self.condition.samples,
            fired=predecessor.fired.date,
        )

    def stands_in_for_errors(self, start: Place, end: Place) -> bool:
        """Whether at `end` it fires in the place of one that was unhealthy after `start`."""
        earlier = self._predecessor
        if earlier is None or not self._readings[bisect_left(self._happened, end)].borrowed:
            return False
        return earlier.was_unhealthy(start, end) or earlier.stands_in_for_errors(start, end)

    @property
    def has_reported(self) -> bool:
        return any(each.what != "deploy" for each in self._happened)

    @property
    def is_heard(self) -> bool:
        """A series that has never reported is clear, and that shows nothing."""
        return self.has_reported or self.possible != State.CLEAR

    def is_healthy(self, surely: bool) -> bool:
        """As a brake counts: it has reported, is clear, and its newest sample does not meet `fires`."""
        newest = next((each for each in reversed(self._happened) if each.what == "sample"), None)
        if newest is None or not self.possible & State.CLEAR:
            return False
        is_open = math.isnan(newest.value) or newest is not self._happened[-1]
        is_calm = self.leads_to(newest.value) is not State.FIRING
        if surely:
            return self.possible == State.CLEAR and is_calm and not is_open
        return is_calm or is_open or bool(self._doubts)

    def is_bad_after(self, date: float, surely: bool) -> bool:
        """Whether it fires, and a later sample does not meet `clears`. It is sure only of the newest."""
        if not surely:
            return bool(self.possible & State.FIRING) and self.was_unhealthy((date, 0), (math.inf, 0))
        (low, high), last = self._clears, self._happened[-1] if self._happened else Happened(date, 0)
        is_bad = not (math.isnan(last.value) or low < last.value < high)
        return self.possible == State.FIRING and last.date > date and is_bad

    def was_unhealthy(self, start: Place, end: Place) -> bool:
        (low, high), happened = self._clears, self._happened
        between = map(happened.__getitem__, range(bisect_left(happened, start), bisect_left(happened, end)))
        return any(each.what == "sample" and not low < each.value < high for each in between)

    def replace(self, earlier: Iterable["Fold"], position: int) -> None:
        """An edit brings it into force, after those conditions on its signal."""
        self._fired_before_edit = any(e.possible & State.FIRING or e._fired_before_edit for e in earlier)
        self.doubt(State.UNKNOWN, position)

    def doubt(self, states: int, position: int) -> None:
        self._doubts |= states
        self._doubted_at = position

    def blur(self, position: int) -> None:
        self._is_blurred = True
        self.doubt(sum(State), position)

    def is_prolonged_by(self, value: float) -> bool:
        last = self._readings[-1]
        if (
            not (last.is_whole and self._is_plain)
            or last.says is not last.state
            or last.borrowed
            or self._doubts
        ):
            return False
        is_bad = self._fires[0] < value < self._fires[1]
        return (
            is_bad if last.says is State.FIRING else not is_bad and self._clears[0] < value < self._clears[1]
        )

    def prolong(self) -> None:
        self._readings.append(self._readings[-1])

    def refold(self, start: int) -> bool:
        """From that place in the history on. Returns whether its state or its doubts changed."""
        before, readings = self._readings[-1], self._readings
        del readings[start + 1 :]
        for at in range(start, len(self._happened)):
            readings.append(self._step(readings[-1], at))
        if any(each.what == "deploy" for each in self._happened[start:]):
            resets = (each.date for each in reversed(self._happened) if each.reset is not Reset.NEVER)
            self._reset_at = next(resets, -math.inf)
        if (
            self._doubts
            and readings[-1].is_whole
            and self._first_of_run(len(readings) - 2) > self._doubted_at
        ):
            self._doubts, self._fired_before_edit, self._is_blurred = _NO_DOUBT, False, False
            self._moved_run_from = -math.inf
            return True
        return readings[-1].state is not before.state

    def _step(self, last: _Reading, at: int) -> _Reading:
        _, position, what, value, _, reset = self._happened[at]
        if what == "lag" and (last.state is State.FIRING or last.says not in (None, last.state)):
            return replace(last, onset=position + 1)
        if what in ("silence", "lag") or (last is _SILENT and math.isnan(value)):
            return _SILENT
        if what == "deploy":
            spared = reset is Reset.NEVER or (reset is Reset.UNLESS_FIRING and last.state is State.FIRING)
            return _Reading(onset=position) if self.condition.reset_by_deploy and not spared else last
        reading = self._after_sample(last, value, at)
        if last.borrowed > 1:
            return replace(
                reading, state=last.state, onset=last.onset, fired=last.fired, borrowed=last.borrowed - 1
            )
        if last.borrowed and not (reading.says is State.FIRING and reading.is_whole):
            return replace(reading, state=State.CLEAR, onset=self._first_of_run(at))
        return reading

    def leads_to(self, value: float) -> State | None:
        if self._fires[0] < value < self._fires[1]:
            return State.FIRING
        return State.CLEAR if self._clears[0] < value < self._clears[1] else None

    def _after_sample(self, last: _Reading, value: float, at: int) -> _Reading:
        condition, says, date = self.condition, self.leads_to(value), self._happened[at].date
        is_bad = says is State.FIRING
        bad = (2 * last.bad + is_bad) % (1 << condition.out_of) if condition.out_of else 0
        if says is None:
            return _Reading(last.state, onset=last.onset, fired=last.fired, bad=bad)
        needed, span_s = self._runs[says]
        run, began = (min(last.run + 1, needed), last.began) if says is last.says else (1, date)
        is_whole = (bad.bit_count() if bad and is_bad else run) >= needed and date - began >= span_s
        if is_whole and says is not last.state:
            spanned = self._happened[bisect_left(self._happened, (began,)) : at] if span_s else []
            onset = min([self._first_of_run(at), *(each.position for each in spanned)])
            return _Reading(says, says, run, onset, 0, date, True, began, bad * is_bad)
        return _Reading(last.state, says, run, last.onset, 0, last.fired, is_whole, began, bad)

    def _run_to(self, end: int) -> list[Happened]:
        """The fewest samples that make the run which ends at that place in the history, newest first."""
        samples = (self._happened[at] for at in range(end, -1, -1) if self._happened[at].what == "sample")
        run = [next(samples)]
        says = self.leads_to(run[0].value)
        needed, span_s = self._runs[says or State.CLEAR]
        may_skip = says is State.FIRING and self.condition.out_of
        for sample in samples:
            if len(run) >= needed and run[0].date - run[-1].date >= span_s:
                break
            if not may_skip or self.leads_to(sample.value) is says:
                run.append(sample)
        return run

    def _first_of_run(self, end: int) -> int:
        return min(sample.position for sample in self._run_to(end))


def _of_all(variants: list[int]) -> int:
    """A subject fires when any variant does, and is clear only when all are."""
    may_not_fire = all(each & ~State.FIRING for each in variants)
    return (
        State.FIRING * any(each & State.FIRING for each in variants)
        | State.CLEAR * all(each & State.CLEAR for each in variants)
        | State.UNKNOWN * (may_not_fire and any(each & State.UNKNOWN for each in variants))
    )


class _AnyOf(Fold):
    """One condition over the series that labels tell apart."""

    def __init__(self, folds: list[Fold]) -> None:
        self.condition, self._folds = folds[0].condition, folds
        self.caught_up_at = max(fold.caught_up_at for fold in folds)

    @property
    def _speakers(self) -> list[Fold]:
        return [fold for fold in self._folds if fold.possible & State.FIRING] or self._folds

    @property
    def state(self) -> State:
        return State(_of_all([fold.state for fold in self._folds]))

    @property
    def remembered_state(self) -> State:
        kept = [each.state for each in self._folds if each.state is not State.UNKNOWN or not each.was_clear]
        return State(_of_all([*kept])) if kept else self.state

    @property
    def possible(self) -> int:
        """One that falls silent while clear is forgotten, and may come back as a new one."""
        return _of_all([fold.possible | State.CLEAR * fold.may_be_forgotten for fold in self._folds])

    @property
    def onset(self) -> int:
        return min(fold.onset for fold in self._speakers)

    @property
    def fired(self) -> Fired:
        return Fired(min(fold.fired.date for fold in self._speakers), is_sure=False)

    def before(self, date: float, position: int) -> tuple[int, Fired]:
        then = [fold.before(date, position) for fold in self._folds]
        return _of_all([possible for possible, _ in then]), Fired(max(f.date for _, f in then), is_sure=False)

    @property
    def _variants(self) -> list[Fold]:
        return [variant for fold in self._folds for variant in fold._variants]

    @property
    def was_clear(self) -> bool:
        return all(fold.was_clear for fold in self._folds)

    def supports_an_undo(self, surely: bool) -> bool:
        counted = [fold for fold in self._folds if surely or not fold.may_be_replaced]
        return all(fold.supports_an_undo(surely) for fold in counted)

    def is_unwell(self, surely: bool) -> bool:
        return any(fold.is_unwell(surely) for fold in self._folds)

    def stands_in_for_errors(self, start: Place, end: Place) -> bool:
        return any(fold.stands_in_for_errors(start, end) for fold in self._folds)

    @property
    def has_reported(self) -> bool:
        return any(fold.has_reported for fold in self._folds)

    @property
    def is_heard(self) -> bool:
        return any(fold.is_heard for fold in self._folds)

    @property
    def may_be_forgotten(self) -> bool:
        return all(fold.may_be_forgotten for fold in self._folds)

    def is_healthy(self, surely: bool) -> bool:
        counted = [fold for fold in self._folds if surely or (fold.has_reported and not self._may_lack(fold))]
        return bool(counted) and all(fold.is_healthy(surely) for fold in counted)

    def _may_lack(self, fold: Fold) -> bool:
        return fold.may_be_forgotten

    def is_bad_after(self, date: float, surely: bool) -> bool:
        return any(fold.is_bad_after(date, surely) for fold in self._folds)

    def was_unhealthy(self, start: Place, end: Place) -> bool:
        return any(fold.was_unhealthy(start, end) for fold in self._folds)

    def was_well_since(self, position: int) -> bool:
        return any(fold.was_well_since(position) for fold in self._folds)

    def has_run_since(self, date: float, surely: bool) -> bool:
        return (all if surely else any)(fold.has_run_since(date, surely) for fold in self._speakers)

    def shows_since(self, state: State, date: float, surely: bool) -> bool:
        """If the subject is clear, then a variant that may fire does not, and speaks no more than another."""
        if state is State.CLEAR and not surely:
            return any(fold.shows_since(state, date, surely) for fold in self._folds)
        return self.has_run_since(date, surely)

    def has_run_since_a_reset(self) -> bool:
        return all(fold.has_run_since_a_reset() for fold in self._folds)

    def outlasts_a_reset(self, surely: bool) -> bool:
        """A calm variant with no run need not hold an undo up, once another has recovered."""
        return (all if surely else any)(fold.outlasts_a_reset(surely) for fold in self._folds)

    def replace(self, earlier: Iterable[Fold], position: int) -> None:
        variants = [fold for each in earlier if isinstance(each, _AnyOf) for fold in each._folds]
        for fold in self._folds:
            fold.replace(variants, position)

    def doubt(self, states: int, position: int) -> None:
        for fold in self._folds:
            fold.doubt(states, position)


def of_variants(condition: Condition, folds: list[Fold]) -> Fold:
    """With none, it is a series that has never reported."""
    return _AnyOf(folds) if folds else Fold(condition, [])


class Unseen(Fold):
    """Stands where an item has no series. It is unknown."""

    def __init__(self, condition: Condition) -> None:
        super().__init__(condition, [])
        self._readings = [_SILENT]

    @property
    def is_heard(self) -> bool:
        return False

    @property
    def may_be_forgotten(self) -> bool:
        return True


class Members(_AnyOf):
    """An `any` condition on one subject or instance. Members that never reported there are left out."""

    def __init__(self, folds: list[Fold]) -> None:
        super().__init__([one for one in folds if one.is_heard] or folds)

    @property
    def possible(self) -> int:
        return _of_all([fold.possible for fold in self._folds])

    def _may_lack(self, fold: Fold) -> bool:
        return False
