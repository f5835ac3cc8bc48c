"""A worker's lossy summaries of the series that rollbacks rest on: what is usual, and whether it is exceeded.

A condition says only that a series has passed a fixed threshold three times. A summary also sees a series
that has risen from its own usual level and stays under the threshold, and sees it from the first sample.

Each worker keeps a few of each series' samples, drawn by its own seed, so workers' summaries really differ.
No event costs a step of Python. The gate has none of this, and no declared rule rests on it.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.deploys.histories import rollback_symptoms
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import MARKS, Origin, origin_of
from galewatch.evidence.observations import Observations
from galewatch.native.layouts import DEPTH
from galewatch.native.library import Floats, Integers
from galewatch.policy.topology import Touched
from galewatch.policy.world import World

RECENT = 8
"""How many samples a summary remembers, each as one bit."""
TAKEN_MAX = 3
"""Of one series in one pass: the newest."""
BUSY_S, BUSY_GAPS_S = 0.3, (0.05, 0.15)
"""A series that reports more often than the first is sampled at gaps between the other two."""
LEARNT_MIN, LEARNT_MAX = 6, 64
"""Until it has so many healthy samples a series is judged by its condition. It forgets older than so many."""
SPREADS, RISE_MIN = 3.5, 0.2
"""A sample is elevated if it exceeds the usual by so many mean deviations, and by this share of the way from
there to the firing threshold. One that would fire always is."""
NEW_USUAL_AFTER_S = 3600.0
"""A series that has stayed elevated so long without firing has a new usual level."""
NOISE_MIN, NOISE_SAMPLES = 0.01, 20_000

ROW = np.dtype(
    [
        *((name, "<f8") for name in ("heard", "rose_at", "calm_at", "blind_to")),
        *((name, "<i8") for name in ("first", "last")),
        *((name, "<f4") for name in ("value", "usual", "spread", "period")),
        *((name, "u1") for name in ("elevated", "high", "learnt")),
    ],
    align=True,
)
"""`heard`, `value` and `last` are the newest sample's time, value and position. `elevated` has a bit for each
recent sample, the newest lowest. `rose_at` and `first` are where the latest rise began, and `calm_at` is when
the last that was more than noise ended. Values are turned so that higher is worse.

A summary that began in the middle of a series, as after a restart, may take a failure for usual if that
began before `blind_to`. `high` has the bits that `elevated` could have had with the past known."""

TOLD = np.dtype([("at", "<f8"), ("fired_ts", "<f8")])
"""When another worker last spoke of a series' condition, or 0, and what it said (see `conditions.py`)."""

Rows = NDArray[Any]
_BLANK = np.array((*[-math.inf] * 4, *[0] * 9), ROW)


class Symptom(NamedTuple):
    """A rollback's condition, with its thresholds turned so that higher is worse."""

    condition: str
    sign: float
    fires: float
    clears: float

    @property
    def floor(self) -> float:
        """Nothing up to this is elevated, whatever is usual. The best is taken to be 0, or where a fall is
        the symptom a whole: 1, or 100."""
        best = -(10.0 ** math.ceil(math.log10(-self.clears))) if self.clears < 0 else 0.0
        return best + RISE_MIN * (self.fires - best)

    def limits(self, rows: Rows) -> NDArray[np.float32]:
        """Above which a sample is elevated."""
        usual = rows["usual"]
        rise = np.maximum(SPREADS * rows["spread"], RISE_MIN * (self.fires - usual))
        limits = np.where(rows["learnt"] >= LEARNT_MIN, np.minimum(usual + rise, self.fires), self.clears)
        return limits.astype(np.float32)


def symptoms_of(world: World) -> dict[str, Symptom]:
    """By signal."""
    found: dict[str, Symptom] = {}
    for name in rollback_symptoms(world.policy):
        fires, clears = (condition := world.policy.conditions[name]).fires, condition.clears
        if fires.above is not None:
            symptom = Symptom(name, 1.0, fires.above, clears.below or 0.0)
        else:
            symptom = Symptom(name, -1.0, -(fires.below or 0.0), -(clears.above or 0.0))
        found.setdefault(condition.signal, symptom)
    return found


class Summaries:
    def __init__(self, world: World, seed: int, earlier: "Summaries | None" = None) -> None:
        """It keeps what an `earlier` one, of an older state of the same log, knew of the same series."""
        self._random = np.random.default_rng(seed)
        self.world, self.symptoms = world, symptoms_of(world)
        self.rows: Rows = np.full(world.catalog.size, _BLANK)
        """By series."""
        self.told: Rows = np.zeros(world.catalog.size, TOLD)
        """Only of the series that this worker does not read."""
        self._blips = {signal: np.zeros(2) for signal in self.symptoms}
        """Recent samples between two calm ones: how many were elevated, and how many there were."""
        if earlier:
            self._carry(earlier)

    def _carry(self, earlier: "Summaries") -> None:
        world, version = self.world, earlier.world.catalog.version
        for signal, symptom in self.symptoms.items():
            if signal in earlier.symptoms and earlier.symptoms[signal].sign == symptom.sign:
                series = np.intersect1d(world.series[signal], earlier.world.series[signal])
                series = series[world.present[series] & (world.catalog.freed_at(series) <= version)]
                self.rows[series], self._blips[signal] = earlier.rows[series], earlier._blips[signal]

    def noise(self, signal: str) -> float:
        """The share of healthy samples that are elevated. Only a blip that has ended counts as one."""
        elevated, total = self._blips[signal].tolist()
        return max(NOISE_MIN, float(elevated + 0.5) / (total + 25))

    # Changes

    def absorb(self, run: Samples) -> None:
        """The run has been resolved, and holds no edit."""
        if not len(run.series):
            return
        signals = self.world.series_signal.take(run.series, mode="clip")
        for signal in self.symptoms:
            if len(its := self.world.series[signal]):
                rows = np.flatnonzero(signals == self.world.series_signal[its[0]])
                rows = self._sample(rows, run)
                ts = np.minimum(run.ts[rows], run.spans[-1][1])
                self._take_newest(signal, run.series[rows], ts, run.value[rows], run.positions[rows])

    def _sample(self, rows: Integers, run: Samples) -> Integers:
        series, summaries = run.series[rows], self.rows
        is_due = run.ts[rows] - summaries["heard"][series] >= self._random.uniform(*BUSY_GAPS_S)
        is_due |= (summaries["period"][series] >= BUSY_S) | (summaries["learnt"][series] < LEARNT_MAX // 4)
        is_due &= self.world.present[series] & np.isfinite(run.value[rows])
        if run.variants is not None:
            variants = run.variants[rows]
            is_due &= (variants & MARKS == 0) & (origin_of(variants) != Origin.ALERT)
        return rows.compress(is_due)

    def _take_newest(self, signal: str, series: Integers, ts: Floats, value: Floats, at: Integers) -> None:
        order = np.argsort(series, kind="stable")
        ordered = series[order]
        later = ordered.searchsorted(ordered, "right") - np.arange(len(order)) - 1
        for place in reversed(range(TAKEN_MAX)):
            if len(rows := order[later == place]):
                self._take(signal, series[rows], ts[rows], value[rows], at[rows])

    def _take(self, signal: str, series: Integers, ts: Floats, sent: Floats, positions: Integers) -> None:
        """One sample for each of some series. One that is late, or is the newest again, is dropped."""
        symptom, rows = self.symptoms[signal], self.rows[series]
        value = np.clip(symptom.sign * sent, -1e30, 1e30).astype(np.float32)
        is_new = (ts > rows["heard"]) | ((ts == rows["heard"]) & (value != rows["value"]))
        if not is_new.all():
            series, rows, ts, value, positions = (its[is_new] for its in (series, rows, ts, value, positions))
        before, usual = rows["elevated"].copy(), rows["usual"].copy()
        is_elevated = value > symptom.limits(rows)
        now = rows["elevated"] = before << 1 | is_elevated
        rows["high"] = rows["high"] << 1 | is_elevated | (value > np.float32(symptom.floor))
        is_blind = (rows["blind_to"] > -math.inf) & (rows["learnt"] < LEARNT_MIN)
        rows["blind_to"][is_blind] = ts[is_blind]

        rose, calmed = is_elevated & (before & 0b11 == 0), now & 0b1111 == 0b1110
        rows["rose_at"][rose], rows["first"][rose], rows["calm_at"][calmed] = (
            ts[rose],
            positions[rose],
            ts[calmed],
        )
        between_calm = (now & 0b101 == 0) & (rows["learnt"] >= 2)
        counts = np.count_nonzero(between_calm & (now & 0b10 != 0)), np.count_nonzero(between_calm)
        self._blips[signal] = self._blips[signal] * math.exp(-counts[1] / NOISE_SAMPLES) + counts

        is_usual = ~is_elevated | ((ts - rows["rose_at"] > NEW_USUAL_AFTER_S) & (value <= symptom.fires))
        # Were every high sample left out, a spread that began too narrow could never widen.
        is_usual |= (before & 1 == 0) & (value < symptom.clears)
        weight = is_usual / (rows["learnt"] + np.float32(1))
        rows["spread"] += weight * (np.abs(value - usual) * (rows["learnt"] > 0) - rows["spread"])
        rows["usual"] += weight * (value - usual)
        rows["learnt"] = np.minimum(rows["learnt"] + is_usual, LEARNT_MAX)

        gap = np.where(rows["heard"] > -math.inf, ts - rows["heard"], 0)
        # A sender's batch may hold several samples, so it is the longest of the recent gaps that counts.
        rows["period"] = np.minimum(np.maximum(gap, 0.8 * rows["period"]), self.world.policy.unknown_after_s)
        rows["heard"], rows["value"], rows["last"] = ts, value, positions
        self.rows[series] = rows

    def follow(self, touched: Touched) -> None:
        if more := self.world.catalog.size - len(self.rows):
            self.rows = np.concatenate([self.rows, np.full(more, _BLANK)])
            self.told = np.concatenate([self.told, np.zeros(more, TOLD)])
        for signal in self.symptoms:
            if slots := touched.left[self.world.policy.signals[signal].of]:
                self.forget(self.world.series[signal][slots])

    def forget(self, series: Integers) -> None:
        self.rows[series], self.told["at"][series] = _BLANK, 0

    def seed_from(self, seen: Observations) -> None:
        """Takes the fold's last few samples of each series, as far as they are news."""
        for signal, symptom in self.symptoms.items():
            table = seen.tables.by_condition[symptom.condition]
            slots = np.flatnonzero(table.first)
            series, rows = self.world.series[signal][slots], table.rows[table.first[slots]]
            is_sampled = origin_of(rows["variant"]) != Origin.ALERT
            has_past = np.isfinite(rows["value"][:, -DEPTH]) & is_sampled
            self.rows["blind_to"][series[has_past & (self.rows["heard"][series] == -math.inf)]] = seen.time
            for place in range(-DEPTH, 0):
                has = np.flatnonzero(np.isfinite(rows["value"][:, place]) & is_sampled)
                ts, value, at = (rows[name][has, place] for name in ("ts", "value", "position"))
                self._take(signal, series[has], np.minimum(ts, seen.time), value, at)

    def graft(self, series: Integers, theirs: Rows) -> None:
        """Takes another worker's recent samples where they are newer, and its baselines where better."""
        ours = self.rows[series]
        merged = np.where(theirs["heard"] > ours["heard"], theirs, ours)
        our_start, their_start = (
            np.where(its["learnt"], its["blind_to"], math.inf) for its in (ours, theirs)
        )
        is_better = np.where(
            our_start == their_start, theirs["learnt"] > ours["learnt"], their_start < our_start
        )
        learned = np.where(is_better, theirs, np.where(ours["learnt"], ours, merged))
        was_blinder = merged["blind_to"] > learned["blind_to"]
        for name in "usual", "spread", "learnt", "blind_to":
            merged[name] = learned[name]
        for signal, symptom in self.symptoms.items() if was_blinder.any() else ():
            # Those samples were judged without the past that is known now.
            rose = was_blinder & np.isin(series, self.world.series[signal])
            rose &= merged["value"] > symptom.limits(merged)
            merged["elevated"][rose] = merged["high"][rose]
            merged["rose_at"][rose] = np.where(learned["elevated"] & 0b11, learned, merged)["rose_at"][rose]
        self.rows[series] = merged
