"""A worker's lossy summaries of the series that rollbacks rest on: what is usual, and whether it is exceeded.

A condition says only that a series has passed a fixed threshold three times. A summary also sees a series
that has risen from its own usual level and stays under the threshold, and sees it from the first sample.

Each worker keeps a few of each series' samples, drawn by its own seed, so workers' summaries really differ.
No event costs a step of Python. The gate has none of this, and no declared rule rests on it.
"""

import math

import numpy as np

from galewatch.evidence.deploys.storage.histories import rollback_symptoms
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import Origin, origin_of
from galewatch.evidence.observations import Observations
from galewatch.native.layouts import DEPTH, Records
from galewatch.native.library import Columns, Integers
from galewatch.native.summaries import BLANK_ROW, ROW, Summariser, Symptom
from galewatch.policy.schema import Subject
from galewatch.policy.topology import Touched
from galewatch.policy.world import World

BUSY_GAPS_S = 0.05, 0.15
"""A series that reports very often is sampled at gaps between these."""
NOISE_MIN, NOISE_SAMPLES = 0.01, 20_000

_BLANK = np.frombuffer(np.array(BLANK_ROW, ROW).tobytes(), np.uint8)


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
    """Only the symptoms' signals have rows. Each signal's lie together, in the order of their slots."""

    def __init__(self, world: World, seed: int) -> None:
        self._random = np.random.default_rng(seed)
        self.world, self.symptoms = world, symptoms_of(world)
        self._lay_out()
        self._blips = dict.fromkeys(self.symptoms, (0.0, 0.0))
        """Recent samples between two calm ones: how many were elevated, and how many there were."""

    def _lay_out(self) -> None:
        world, count = self.world, 1 + sum(len(self.world.series[signal]) for signal in self.symptoms)
        self._bytes = np.tile(_BLANK, (count, 1))
        """The same memory as `rows`. NumPy copies records field by field, which is far slower."""
        self.rows: Records = self._bytes.view(ROW)[:, 0]
        self.may_be_rising = np.ones(count, np.bool_)
        """By row. False only if its newest sample is not elevated."""
        self.places = np.zeros(world.catalog.size, np.int32)
        """By series: where its row is. Those of other signals share the first, which stays blank."""
        self.spans: dict[str, slice] = {}
        self.summarisers: dict[str, Summariser] = {}
        start = 1
        for signal, symptom in self.symptoms.items():
            span = self.spans[signal] = slice(start, start + len(world.series[signal]))
            self.places[world.series[signal]] = np.arange(span.start, span.stop)
            self.summarisers[signal] = Summariser(
                symptom,
                self.rows[span],
                self.may_be_rising[span],
                start,
                self.places,
                world.present,
                world.policy.unknown_after_s,
            )
            start = span.stop

    def carry(self, earlier: "Summaries", signal: str, its_slots: Integers, slots: Integers) -> None:
        """Takes what an `earlier` one knew of some subjects, which may have had other slots there."""
        self._bytes[self.spans[signal]][slots] = earlier._bytes[earlier.spans[signal]][its_slots]
        self._blips[signal] = earlier._blips[signal]

    def of(self, series: Integers) -> Records:
        """A copy of their rows."""
        return self.rows.take(self.places.take(series))

    def noise(self, signal: str) -> float:
        """The share of healthy samples that are elevated. Only a blip that has ended counts as one."""
        elevated, total = self._blips[signal]
        return max(NOISE_MIN, (elevated + 0.5) / (total + 25))

    # Changes

    def absorb(self, run: Samples) -> None:
        """The run has been resolved, and holds no edit."""
        for signal in self.symptoms if len(run.series) else ():
            if self.world.policy.signals[signal].window_s:
                continue  # What is sent is not its value. Like an alert, it shows only whether it fires.
            gap_s = self._random.uniform(*BUSY_GAPS_S)
            self._take(signal, run.columns, run.variants, run.spans[-1][1], gap_s)

    def _take(
        self, signal: str, columns: Columns, variants: Integers | None, time: float, gap_s: float
    ) -> None:
        blips, between_calm = self.summarisers[signal].take(columns, variants, time, gap_s)
        (elevated, total), kept = self._blips[signal], math.exp(-between_calm / NOISE_SAMPLES)
        self._blips[signal] = elevated * kept + blips, total * kept + between_calm

    def follow(self, touched: Touched) -> None:
        if touched.grew:
            rows, spans = self._bytes, self.spans
            self._lay_out()
            for signal, old in spans.items():
                new = slice(start := self.spans[signal].start, start + old.stop - old.start)
                self._bytes[new] = rows[old]
        for of, slots in touched.left.items():
            self.forget_subjects(of, slots)

    def forget_subjects(self, of: Subject, slots: list[int]) -> None:
        for signal, span in self.spans.items() if slots else ():
            for slot in slots if self.world.policy.signals[signal].of == of else ():
                self._bytes[span.start + slot] = _BLANK

    def forget(self, series: Integers) -> None:
        self._bytes[self.places[series]] = _BLANK

    def seed_from(self, observations: Observations, only: Integers | None = None) -> None:
        """Takes the fold's last few samples of each series, or of some, as far as they are news."""
        for signal, symptom in self.symptoms.items():
            table, ours = observations.tables.by_condition[symptom.condition], self.rows[self.spans[signal]]
            if table.rule.window_s:
                continue
            slots = np.flatnonzero(table.first)
            slots = slots if only is None else slots[np.isin(self.world.series[signal][slots], only)]
            series, rows = self.world.series[signal][slots], table.first_rows(slots)
            is_sampled = origin_of(rows["variant"]) != Origin.ALERT
            has_past = np.isfinite(rows["value"][:, -DEPTH]) & is_sampled
            ours["blind_to"][slots[has_past & (ours["heard"][slots] == -math.inf)]] = observations.time
            for place in range(-DEPTH, 0):
                ts, value, at = (rows[name][is_sampled, place] for name in ("ts", "value", "position"))
                columns = at.astype(np.int64), series[is_sampled], ts, value.astype(np.float64)
                self._take(signal, columns, None, observations.time, -math.inf)

    def graft(self, series: Integers, theirs: Records) -> None:
        """Takes another worker's recent samples where they are newer, and its baselines where better."""
        places = self.places[series]
        places, theirs = places[places > 0], theirs[places > 0]
        ours = self.rows[places]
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
        for signal, span in self.spans.items() if was_blinder.any() else ():
            # Those samples were judged without the past that is known now.
            rose = was_blinder & (places >= span.start) & (places < span.stop)
            rose &= self.summarisers[signal].are_elevated(merged)
            merged["elevated"][rose] = merged["high"][rose]
            merged["rose_at"][rose] = np.where(learned["elevated"] & 0b11, learned, merged)["rose_at"][rose]
        self.rows[places], self.may_be_rising[places] = merged, True
