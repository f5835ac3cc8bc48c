"""A gate that skims ends each batch in the very state of one that steps through every sample in Python."""

import math
import random
from collections import Counter

import numpy as np
import pytest

from galewatch.errors import Malformed
from galewatch.evidence import observations
from galewatch.evidence.retraction import Retraction
from galewatch.evidence.samples import Samples
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.native.skim import NEWEST, Skim
from galewatch.policy.parse import default_policy_text
from tests.gate.rig import Rig


def eventful_log(draw):
    rig = Rig()
    for _ in range(700):
        number, roll = draw.randrange(8), draw.random()
        host, service = f"h{number}", f"s{number}"
        age_s = draw.choice([0] * 12 + [1, 5, 119, 121, 500, -5, -700])
        if roll < 0.4:
            values = draw.choices(
                [0, 5, 50, None, 1, 10, math.inf], [12, 1, 1, 0.5, 0.5, 0.5, 0.5], k=draw.randint(1, 4)
            )
            rig.send(
                "hw_errors", *values, host=host, age_s=age_s, source=draw.choice([None, None, "one", "twin"])
            )
        elif roll < 0.6:
            values = draw.choices([0, 0.5], [6, 1], k=3)
            rig.send("error_rate", *values, service=service, host=host, age_s=age_s)
        elif roll < 0.65:
            draw.choice([rig.fail, rig.heal])(host)
        elif roll < 0.68:
            rig.bad_deploy(service, f"v{rig.head}")
        elif roll < 0.71:
            rig.send(draw.choice(["burn_in", "undeclared"]), draw.randrange(2), host=host)
        elif roll < 0.83:
            rig.vote(draw.choice(["drain_host", "undrain_host"]), host)
        elif roll < 0.87 and rig.gate.actions.live:
            act = next(iter(rig.gate.actions.live.values()))
            rig.claim(act)
            rig.result(act, "done")
        elif roll < 0.875:
            rig.configure(
                default_policy_text().replace(b"above: 10", draw.choice([b"above: 4", b"above: 10"]))
            )
        elif roll < 0.885:
            series = rig.gate.world.series_about("hw_errors", "host", host)
            rig.record(records.Retract("hw_errors", {"host": host}, Retraction(series, 1, rig.head)))
            rig.configure()
        else:
            rig.wait(draw.choice([0.1] * 10 + [3, 3, 30, 100]))
    return rig


class EverySample:
    """`Skim`, with no idea of what is quiet."""

    def __init__(self, table, columns, spans, unknown_after_s, future_s_max):
        self.rows = list(zip(*(column.tolist() for column in columns), strict=True))
        self.table, self.spans, self.future_s_max = table, spans, future_s_max

    def before(self, end):
        while self.rows and self.rows[0][0] < end:
            position, series, ts, value = self.rows.pop(0)
            _, time, source = [span for span in self.spans if span[0] <= position][-1]
            ts, newest = time if ts > time + self.future_s_max else ts, self.table.item(series, NEWEST)
            if source is None or not ts <= newest:
                self.table[series, NEWEST] = np.fmax(newest, ts)
                yield position, series, ts, value, newest, time, source


def counting(kind, steps):
    class Counting(kind):
        def before(self, end):
            for sample in super().before(end):
                steps[kind] += 1
                yield sample

    return Counting


@pytest.mark.parametrize("seed", range(12))
def test_skimming_changes_nothing(seed, monkeypatch):
    draw, steps = random.Random(seed), Counter()
    rig, plain, skimming = eventful_log(draw), Gate(), Gate()
    cuts = sorted(draw.sample(range(1, len(rig.entries)), 90))
    for start, stop in zip([0, *cuts], [*cuts, None], strict=True):
        batch = rig.entries[start:stop]
        monkeypatch.setattr(observations, "Skim", counting(EverySample, steps))
        expected = [decision for entry in batch for decision in plain.apply([entry]).decisions]
        monkeypatch.setattr(observations, "Skim", counting(Skim, steps))
        output = skimming.apply(batch)
        assert output.decisions == expected
        assert skimming.checkpoint() == plain.checkpoint()
        assert [at for run in output.samples for at in run.positions] == [
            at for entry in batch if entry.batches for at in range(entry.first, entry.last + 1)
        ]
    assert steps[Skim] < steps[EverySample] - 100
    assert any(decision.outcome == "act" for decision in rig.decisions)


@pytest.mark.parametrize("series", [-1, 10**6, 2**62])
def test_a_series_outside_the_table_is_refused(series):
    rig, zeros = Rig(), np.zeros(50)
    samples = Samples(np.arange(50), np.array([0] * 49 + [series]), zeros, zeros, [(0, 0.0, None)], {})
    with pytest.raises(Malformed, match="beyond the catalog"):
        rig.gate.seen.fold(samples)


def test_columns_of_the_wrong_shape_never_reach_the_c():
    rig, integers, doubles = Rig(), np.zeros(4, np.int64), np.zeros(4)
    for series in integers[:3], np.zeros(8, np.int64)[::2], integers.astype(np.int32), doubles:
        with pytest.raises(TypeError):
            rig.gate.seen.fold(Samples(integers, series, doubles, doubles, [(0, 0.0, None)], {}))
