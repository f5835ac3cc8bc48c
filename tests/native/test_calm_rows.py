"""A table with calm rows says and stores exactly what one with only full rows does."""

import math
import random
from collections import Counter

import msgspec
import numpy as np
import pytest

from galewatch.errors import Malformed
from galewatch.evidence.frames import provenance
from galewatch.native import table_memory
from galewatch.native.fold import WATCHED_PLACES, Fold, Routes
from galewatch.native.frozen import FrozenTable, Scratch
from galewatch.native.hearing import HostHearing
from galewatch.native.layouts import CLEAR, FIRING
from galewatch.native.parting import Parting
from galewatch.native.table import ConditionTable
from galewatch.native.table_layout import Rule

START, SLOTS, EVERY = 1.8e9, 12, np.arange(12)
ABOVE_FIVE = Rule(1.0, 5.0, -1.0, -4.0, samples=3, clears_samples=3, unknown_after_s=120.0, late_s=15.0)
SCRAPED, ALERT, ENDED, BY_HOST = 1 | 7 << 16 | 3 << 48, 3 | 9 << 16, 1 << 61, 1
TABLES = {
    "an instance's": {"rule": ABOVE_FIVE._replace(is_reset_by_deploy=True, assumed_scrape_s=2.0)},
    "a host's": {"rule": ABOVE_FIVE._replace(exporters_move=True, scrape_s=2.0), "has_scrapes": True},
    "with no trace": {"rule": ABOVE_FIVE._replace(samples=4, clears_samples=4), "has_trace": False},
    "of one sample": {"rule": ABOVE_FIVE._replace(samples=1, clears_samples=1)},
    "with no condition": {"rule": Rule(unknown_after_s=120.0, late_s=15.0)},
    "with an override": {"rule": ABOVE_FIVE, "overrides": [ABOVE_FIVE._replace(fires=9.0, clears=-8.0)]},
}


class Folded:
    def __init__(self, shape, has_calm_rows):
        self.table, self.routes = ConditionTable(slots=SLOTS, gives_hints=True, **shape), Routes(SLOTS)
        self.routes.by_series["table"] = self.routes.add_signal([self.table], EVERY)
        self.table.choices[::2] = 1
        self.parting, self.hearing = Parting([self.table], [], [self.table]), HostHearing(4, [], [self.table])
        if not has_calm_rows:
            self.table.native.rest_plan = None

    def fold(self, samples, time):
        """Returns where it stopped, and why."""
        columns = [np.array(column) for column in zip(*samples, strict=True)]
        fold = Fold(tuple(columns[:4]), columns[4:], [(1, time)], np.zeros(WATCHED_PLACES, np.int32))
        fold.aim(self.routes, 2**62)
        stops = []
        while why := fold.go():
            stops.append((fold.cursor.next, why))
            fold.cursor.next += 1
        return stops

    def said(self, time, position):
        table, slots = self.table, EVERY.tolist()
        return (
            [changed.tolist() for _, changed in self.routes.expire(time, position)],
            table.copy_rows(EVERY).tobytes(),
            table.records(EVERY).tobytes(),
            sorted(table.take_hints().tolist()),
            list(table.native.runs),
            table.read_pods(slots, time),
            table.pasts_at(slots),
            table.sampled(EVERY).tolist(),
            table.health(EVERY, time).tolist(),
            [table.near(EVERY, state, 1).tolist() for state in (CLEAR, FIRING)],
            list(map(table.is_calm, slots)),
            list(map(self.parting.pack, slots)),
            self.hearing.marks(EVERY % 4, 1.0, time).tolist(),
        )


class Sender:
    """It sends one series' samples. `odds` is the chance of each thing that is out of the ordinary."""

    def __init__(self, slot, rng):
        self._slot, self._rng, self.odds = slot, rng, rng.choice([0, 0.002, 0.01, 0.04])
        self._step_s, self._due, self._last = (
            rng.choice([0.5, 2.0, 2.0, 10.0]),
            START + 9 * rng.random(),
            None,
        )
        self._held_until = 0.0
        self._variant, self._pod, self._kinship, self._target = rng.choice(
            [
                (0, 0, 0, 0),
                (0, BY_HOST, 0, 0),
                (SCRAPED, 0, 5, 0),
                (SCRAPED, 0, 5 + 2000 * provenance.ONE_WRITER, 77),
            ]
        )

    def _happens(self):
        return self._rng.random() < self.odds

    def samples_until(self, time):
        rng = self._rng
        while self._due <= time and self._held_until <= time:
            ts, value = self._due + rng.choice([0, 0, -0.05, -0.3]), rng.random()
            self._due += self._step_s * (rng.choice([0, 2.4, 2.6, 30, 100]) if self._happens() else 1)
            if self._happens():
                ts += rng.choice([-200, -20, -3, 4])
            if self._happens():
                self._held_until = time + 20  # Its next samples come in order, but late.
            if self._happens() or (self._last and self._last[2] > 5 and rng.random() < 0.6):
                value = rng.choice([4.5, 7.0, 7.0, 10.0, 10.0, math.nan])
            if self._happens():
                self._pod = self._pod ^ BY_HOST
            fields = [self._variant, self._pod, self._kinship, self._target]
            if self._happens():
                place, others = rng.choice([(0, [ALERT, fields[0] | ENDED]), (1, [55]), (2, [6]), (3, [78])])
                fields[place] = rng.choice(others)
            self._last = self._last if self._last and self._happens() else (self._slot, ts, value, *fields)
            yield self._last


def disturb(table, choice, slot, time, position):
    """Changes a table other than by a sample."""
    match choice:
        case 0:
            return table.add_reset([slot], (time - 3, position), False, position)
        case 1:
            return table.forget([slot])
        case 2:
            return table.reload(table.copy_rows(EVERY))
        case 3:
            return [row["flags"].item() for row in table.rows_of(slot)]
        case 4:
            return table.end_unanswered(np.array([slot]), time, time, position).tolist()
        case 5:
            return table.set_rules(*(rule._replace(scrape_s=2.0 - rule.scrape_s) for rule in table.rules))
    return table.give_back_room()


def check_parting(folded, slot):
    """The packed rows of an instance that leaves read as the table's own do, and a cut is noticed."""
    packed, table = folded.parting.pack(slot), folded.table
    ((traces, rows),) = msgspec.msgpack.decode(folded.parting.read(packed))
    assert ([traces], rows) == (msgspec.msgpack.decode(table.pasts_at([slot])), table.parted_rows(slot))
    with pytest.raises(Malformed):
        folded.parting.read(packed[:-1])


def compare(shape, seed):
    """Returns how often a row was full, calm, and calm with chunks."""
    rng, folds = random.Random(seed), [Folded(shape, True), Folded(shape, False)]
    senders, position, forms = [Sender(slot, rng) for slot in range(SLOTS)], 0, Counter()
    for step in range(150):
        time, samples = START + 2.0 * step, []
        for sample in (sample for sender in senders for sample in sender.samples_until(time)):
            position += 2**32 if rng.random() < 0.0005 else rng.randint(1, 1000)
            samples.append((position, *sample))
        frozen = [FrozenTable(fold.table, EVERY, None) for fold in folds] if step % 10 == 0 else []
        ours, theirs = (fold.fold(samples, time) if samples else [] for fold in folds)
        assert ours == theirs
        position, how = position + 1, (rng.randrange(40), rng.randrange(SLOTS))
        ours, theirs = (
            (disturb(fold.table, *how, time, position), fold.said(time, position)) for fold in folds
        )
        assert ours == theirs
        assert len({bytes(capture.take(EVERY, Scratch()).rows) for capture in frozen}) <= 1
        table = folds[0].table
        forms.update(calm=int((table.first >= 2**31).sum()), rows=table.native.held)
        forms.update(chunks=table.native.chunks.used - 1)
        assert table.native.held == table.count_rows(EVERY)
        check_parting(folds[0], step % SLOTS)
    return forms


@pytest.mark.parametrize("shape", TABLES)
def test_calm_rows_change_nothing(shape, monkeypatch):
    monkeypatch.setattr(table_memory, "FREE_ROWS_MAX", 0)
    forms = sum((compare(TABLES[shape], seed) for seed in range(12)), Counter())
    assert 0.3 * forms["rows"] < forms["calm"] < 0.95 * forms["rows"]
    assert forms["chunks"]


def test_a_row_with_only_healthy_samples_needs_no_full_row_and_no_chunk():
    folded = Folded(TABLES["an instance's"], has_calm_rows=True)
    for step in range(20):
        time = START + 10.0 * step
        folded.fold([(1 + step * SLOTS + slot, slot, time, 0.1, 0, 0, 0, 0) for slot in range(SLOTS)], time)
    native = folded.table.native
    assert (native.used, native.calm_rows.used, native.chunks.used) == (1 + 1, 1 + SLOTS, 1)


def test_the_full_rows_of_a_backlog_are_given_back(monkeypatch):
    monkeypatch.setattr(table_memory, "FREE_ROWS_MAX", 4)
    folded, used = Folded(TABLES["an instance's"], has_calm_rows=True), []
    for step, late_s in enumerate([0, 0, 30, 30, 0, 0, 0]):
        ts = START + 40.0 * step
        folded.fold(
            [(1 + step * SLOTS + slot, slot, ts, 0.1, 0, 0, 0, 0) for slot in range(SLOTS)], ts + late_s
        )
        folded.table.give_back_room()
        used.append(folded.table.native.used - 1)
    assert (used[1], used[3], used[-1]) == (1, SLOTS, 1)
