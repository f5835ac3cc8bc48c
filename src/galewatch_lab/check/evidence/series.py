"""One series' history in the order of its dates, with its variants and a fold for each of its conditions."""

import math
from bisect import bisect_left, insort
from collections.abc import Iterable
from itertools import takewhile

from galewatch_lab.check.evidence.conditions import Fold, State, Veil, of_variants
from galewatch_lab.check.evidence.lags import Lag
from galewatch_lab.check.evidence.stretch import LOG_END, Happened, Place, Reset, Stretch
from galewatch_lab.check.policy import LATE_S, WINDOW, Condition


class _WithLateSamples:
    """Folds of a history that has ended, with samples that came too late for it. Each is folded in once."""

    def __init__(self, own: list[Happened]) -> None:
        self._own, self.own_count = own, len(own)
        self._folds: dict[tuple[Condition, Place], tuple[Fold, list[Happened], set[int]]] = {}
        """Each with its history, and the positions of the late samples in that."""

    def fold(self, condition: Condition, late: list[Happened], end: Place) -> Fold:
        if (condition, end) not in self._folds:
            happened = list(self._own)
            self._folds[condition, end] = (fold := Fold(condition, happened)), happened, set()
            fold.refold(0)
        fold, happened, placed = self._folds[condition, end]
        if new := [sample for sample in late if sample.position not in placed]:
            placed.update(sample.position for sample in new)
            start = bisect_left(happened, min(new))
            happened[start:] = sorted([*happened[start:], *new])
            fold.refold(start)
        return fold


class SeriesHistory:
    _with_late: _WithLateSamples | None = None
    lag: Lag | None = None
    """None while no lag is remembered."""
    replaced = Veil.NONE
    """Whether another exporter's series has taken this variant's place."""
    undos_wait = ended = _behind = Veil.NONE
    interval_s = 0.0
    _held_since = math.inf
    newest_blank = -math.inf
    """The date of the newest sample with no value. That too shows how late its sender is."""

    def __init__(self, conditions: Iterable[Condition]) -> None:
        self.newest = -math.inf
        """The date of the newest sample with a value."""
        self.silent = False
        self._happened: list[Happened] = []
        self._window: list[Happened] = []
        self._silence: Happened | None = None
        self._folds = {condition: Fold(condition, self._happened) for condition in conditions}
        self._variants: dict[int, SeriesHistory] = {}
        """By labels. The first to report is this one itself."""
        self._siblings = self._variants
        self._was_retracted = False
        self._arrived: list[Happened] = []
        """The samples of all variants, in log order. The variants share this list."""
        self._stretches: dict[tuple[int, int], Stretch] = {}

    def variant(self, labels: int) -> "SeriesHistory":
        if labels not in self._variants:
            new = self._variants[labels] = SeriesHistory(self._folds) if self._variants else self
            new._arrived, new._siblings = self._arrived, self._variants
            for each in self._happened if new is not self else ():
                if each.what == "deploy":
                    new._insert(each)
        return self._variants[labels]

    def known(self, labels: int) -> "SeriesHistory | None":
        return self._variants.get(labels)

    @property
    def variants(self) -> list["SeriesHistory"]:
        return list(self._variants.values()) or [self]

    @property
    def is_plain(self) -> bool:
        """Whether `samples` are all that the product has to go by."""
        return len(self._variants) <= 1 and not self._was_retracted

    def __contains__(self, condition: Condition) -> bool:
        return condition in self._folds

    def __getitem__(self, condition: Condition) -> "Fold":
        if len(self._variants) <= 1:
            return self._folds[condition]
        kept = [each for each in self.variants if each.replaced is not Veil.SURE] or self.variants
        return of_variants(condition, [each._folds[condition] for each in kept])

    def own(self, condition: Condition) -> "Fold":
        """Of this variant alone."""
        return self._folds[condition]

    @property
    def labelled(self) -> dict[int, "SeriesHistory"]:
        """The variants that have reported."""
        return self._variants

    @property
    def is_live(self) -> bool:
        return self.newest > -math.inf and not self.silent

    def samples(self, after: int = 0, before: int = LOG_END) -> Stretch:
        """Those of all its variants that lie between these positions."""
        if (stretch := self._stretches.get((after, before))) is None:
            stretch = self._stretches[after, before] = Stretch(after, before)
        stretch.catch_up(self._arrived)
        return stretch

    def may_fire_before(self, date: float, position: int) -> bool:
        return any(self[condition].before(date, position)[0] & State.FIRING for condition in self._folds)

    def fires_with(self, condition: Condition, late: list[Happened], end: Place) -> bool:
        """Whether it fired just before `end`, if these samples are put in their places among its own."""
        if self._with_late is None or self._with_late.own_count != len(self._happened):
            self._with_late = _WithLateSamples(self._happened)
        return self._with_late.fold(condition, late, end).before(*end)[0] == State.FIRING

    def prolong(self, position: int, value: float, ts: float, time: float) -> bool:
        """Of a live series: takes a sample that is in order and only lengthens whole runs, and no other."""
        date = ts if ts < time else time
        if date < self._happened[-1].date or math.isnan(value) or self._repeats(value, ts):
            return False
        folds = self._folds.values()
        for fold in folds:
            if not fold.is_prolonged_by(value):
                return False
        for fold in folds:
            fold.prolong()
        sample = Happened(date, position, "sample", value, ts)
        self._happened.append(sample)
        self._arrived.append(sample)
        self._window.append(sample)
        del self._window[:-WINDOW]
        self.newest = date
        return True

    def has_had_runs_since(self, date: float) -> bool:
        """Whether its last runs, and the few samples before them, are all dated later."""
        count = WINDOW + max((condition.samples for condition in self._folds), default=0)
        return len(self._happened) >= count and self._happened[-count].date > date

    def sample(self, position: int, value: float, ts: float, time: float, limit_s: float) -> bool:
        """Returns whether anything but the length of a run may have changed."""
        sample, window = Happened(min(ts, time), position, "sample", value, ts), self._window
        if math.isnan(value) and not self.is_live:
            return False  # There is no run for it to break.
        if self._repeats(value, ts):
            return False
        if len(window) == WINDOW and sample < window[0]:
            return False
        insort(window, sample)
        del window[:-WINDOW]
        is_lag = self.silent and sample.date <= self.newest + limit_s
        if not math.isnan(value):
            self.newest, self.silent = max(self.newest, sample.date), False
        if self._silence and sample < self._silence:
            # It was on its way when the series fell silent.
            self._happened.remove(self._silence)
            self._silence = self._silence._replace(
                date=sample.date, what="lag" if is_lag else self._silence.what
            )
            self._insert(self._silence)
        self._arrived.append(sample)
        return self._insert(sample) or is_lag

    def _repeats(self, value: float, ts: float) -> bool:
        for other in self._window:
            if ts == other.sent_ts and (value == other.value or _both_nan(value, other)):
                return True
        return False

    def deploy(
        self,
        position: int,
        date: float,
        reset: Reset,
        instead_of: int | None = None,
        surely_resets: bool = True,
    ) -> None:
        """`instead_of` is the position of an earlier notice of the same deploy, which dated it later."""
        for other in self.variants[1:]:
            other.deploy(position, date, reset, instead_of, surely_resets)
        deploy = Happened(date, position, "deploy", reset=reset)
        for fold in self._folds.values():
            fold.note_deploy(
                deploy,
                late=len(self._window) == WINDOW and deploy < self._window[0],
                surely_resets=surely_resets,
            )
        if instead_of is not None:
            self._happened[:] = [each for each in self._happened if each[1:3] != (instead_of, "deploy")]
        self._insert(deploy)
        for fold in self._folds.values() if reset is not Reset.NEVER else ():
            if fold.condition.reset_by_deploy and fold.state is State.UNKNOWN and not self.silent:
                fold.doubt(State.CLEAR, position)  # It was silent at the deploy, but is not at the notice.

    def retract(self, first: int, last: int, position: int) -> None:
        """The samples at those positions lose their values."""
        for other in self.variants[1:]:
            other.retract(first, last, position)
        self._was_retracted, self._with_late = True, None
        self._stretches.clear()
        for samples in self._happened, self._window, self._arrived:
            samples[:] = [
                each._replace(value=math.nan) if first <= each.position <= last else each for each in samples
            ]
        for fold in self._folds.values():
            fold.note_retraction(position)

    def blur(self, position: int, values: list[float]) -> None:
        """The sample at that position may have any of these values."""
        for fold in self._folds.values():
            if len(set(map(fold.leads_to, values))) > 1:
                fold.blur(position)

    def fall_silent(self, position: int, date: float) -> None:
        self.silent = True
        self._window.clear()
        self._silence = Happened(date, position - 1, "silence")
        self._insert(self._silence)

    # Lag, stale markers and moves. These are about this variant alone.

    def note_lag(self, time: float, lag_s: float, gap_s: float, has_lapsed: bool) -> bool:
        """Takes the lag of a sample before the conditions do. Returns whether its wait has a new end."""
        lag = self.lag or Lag([0] if gap_s < math.inf else [None])
        if gap_s == math.inf or has_lapsed:  # Its subject goes by the last of its series to be forgotten.
            for other in self._siblings.values():
                if other is not self and other.newest > -math.inf:
                    lag.may_be_known_by(other.lag.usual_lags if other.lag else [0])
        for fold in self._folds.values() if lag_s > LATE_S else ():
            fold.expect_late_sample()
        if has_lapsed and any(fold.was_clear for fold in self._folds.values()):
            lag.may_be_forgotten()
        has_a_new_end = lag.hear(time, lag_s, gap_s if gap_s < math.inf else self.interval_s)
        if has_lapsed:
            lag.may_wait_again(time, gap_s)
        self.lag = lag if lag.is_remembered else None
        return has_a_new_end or has_lapsed

    def follow_lag(self, time: float) -> bool:
        """Returns whether it may read otherwise now."""
        was_behind, self._behind = self._behind, self.lag.veil_at(time) if self.lag else Veil.NONE
        if self._behind is not Veil.SURE:
            self._held_since = math.inf
        for fold in self._folds.values():
            fold.follow_wait(self._behind, time)
        return bool(was_behind or self._behind)

    def held_for_s(self, time: float) -> float:
        """Says for how long a backlog has held its fault back. Call it at each sample while it lags."""
        is_held = len(self._variants) == 1 and any(fold.is_held_firing for fold in self._folds.values())
        self._held_since = min(self._held_since, time) if is_held else math.inf
        return time - self._held_since

    def veil_end(self, veil: Veil) -> None:
        self.ended = veil
        for fold in self._folds.values():
            fold.ended = veil

    def hold_undos(self, wait: Veil, is_resolved: bool) -> None:
        """Of an alert. While undos wait, the product may call it clear or unknown."""
        self.undos_wait = wait
        self.veil_end(min(wait, Veil.POSSIBLE))
        for fold in self._folds.values():
            fold.undos_wait, fold.is_resolved = wait, is_resolved

    def continue_runs(self, predecessors: list["SeriesHistory"], position: int) -> None:
        """If all its samples are bad, they may continue a run that its exporter began before a move."""
        for fold in self._folds.values():
            own = self._bad_run(fold)
            if own and len(own) == len(self._happened):
                dates = (date for series in predecessors for date in series._bad_run(fold))
                if earlier := [date for date in dates if date < own[-1]]:
                    fold.may_fire_by(earlier + own, position)

    def _bad_run(self, fold: Fold) -> list[float]:
        """Gives the dates of its last samples, newest first, as far back as that fold's condition is met."""
        samples = (each for each in reversed(self._happened) if each.what == "sample")
        return [
            each.date for each in takewhile(lambda each: fold.leads_to(each.value) is State.FIRING, samples)
        ]

    def set_interval(self, interval_s: float) -> None:
        self.interval_s = interval_s
        for fold in self._folds.values():
            fold.set_interval(interval_s)

    def replace(self, replaced: Veil) -> None:
        self.replaced = replaced
        for fold in self._folds.values():
            fold.may_be_replaced = replaced is not Veil.NONE

    def doubt_unknown(self, position: int) -> None:
        for fold in self._folds.values():
            fold.doubt(State.UNKNOWN, position)

    def resume(self, position: int) -> None:
        """It reports again after a stale marker. The product may have kept its run, or begun it afresh."""
        for fold in self._folds.values():
            fold.doubt(State.UNKNOWN | fold.state | State.CLEAR * fold.may_be_replaced, position - 1)
        self.replace(Veil.NONE)
        self.veil_end(Veil.NONE)

    def is_bad(self, value: float) -> bool:
        return any(fold.leads_to(value) is State.FIRING for fold in self._folds.values())

    @property
    def may_owe(self) -> bool:
        """Whether it may have fired, and had no healthy run since."""
        return any(fold.is_unwell(surely=False) for fold in self._folds.values())

    @property
    def surely_owes(self) -> bool:
        return all(fold.is_unwell(surely=True) for fold in self._folds.values())

    @property
    def has_recovered(self) -> bool:
        """Whether it is clear by a whole healthy run of its own."""
        return all(fold.state is State.CLEAR and fold.was_well_since(0) for fold in self._folds.values())

    @property
    def last_bad(self) -> float:
        """The date of its last sample that met `fires`."""
        return next((each.date for each in reversed(self._happened) if self.is_bad(each.value)), -math.inf)

    def is_well_since(self, condition: Condition, date: float, surely: bool) -> bool:
        """Says whether it is clear, and has live variants that all end in a healthy run after that date."""
        possible = self[condition].possible
        if not (possible == State.CLEAR if surely else possible & State.CLEAR):
            return False
        if surely and not all(each.is_live and not each.ended for each in self.variants):
            return False  # A site's series is awaited even if it stopped while it was clear.
        folds = [each.own(condition) for each in self.variants if each.is_live]
        sampled = [fold for fold in folds if not fold.is_resolved]
        return bool(sampled) and all(fold.ends_in_a_healthy_run(date, surely) for fold in sampled)

    def was_well_before(self, date: float) -> bool:
        """Whether it had samples before that date, and none of them was bad."""
        earlier = [each for each in self._happened if each.what == "sample" and each.date < date]
        return bool(earlier) and not any(self.is_bad(each.value) for each in earlier)

    def _insert(self, happened: Happened) -> bool:
        at, self._with_late = bisect_left(self._happened, happened), None
        self._happened.insert(at, happened)
        changed = [fold.refold(at) for fold in self._folds.values()]
        return any(changed) or at < len(self._happened) - 1


def _both_nan(value: float, other: Happened) -> bool:
    return math.isnan(value) and math.isnan(other.value)
