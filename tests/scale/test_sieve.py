"""A gate that sifts its batches ends each one in the very state of a gate that does not."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.sieve import apply_sifted, sift
from galewatch.policy.parse import default_policy_text
from tests.gate.rig import Rig


def eventful_log(draw):
    rig = Rig()
    for _ in range(700):
        number, roll = draw.randrange(8), draw.random()
        host, service = f"h{number}", f"s{number}"
        age_s = draw.choice([0] * 12 + [1, 5, 119, 121, 500, -5, -700])
        if roll < 0.4:
            values = draw.choices([0, 5, 50, None], [12, 1, 1, 0.2], k=draw.randint(1, 4))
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


@pytest.mark.parametrize("seed", range(8))
def test_sifting_changes_nothing(seed):
    draw = random.Random(seed)
    rig, plain, sifting, skipped = eventful_log(draw), Gate(), Gate(), 0
    cuts = sorted(draw.sample(range(1, len(rig.entries)), 90))
    batches = [rig.entries[start:stop] for start, stop in zip([0, *cuts], [*cuts, None], strict=True)]
    ahead = None
    with ThreadPoolExecutor(1) as helper:
        for batch, following in zip(batches, [*batches[1:], []], strict=True):
            # The server sifts a batch before, while or after it applies the one before.
            sifted = ahead if draw.random() < 0.5 else sift(batch, sifting.seen)
            ahead = sift(following, sifting.seen)
            if sifted and sifted.seen is sifting.seen:
                series = sifted.samples.series.tolist()
                skipped += sum(one not in sifted.unusual and not sifting.seen.has_cell[one] for one in series)
            assert apply_sifted(sifting, batch, sifted, helper).decisions == plain.apply(batch).decisions
            assert sifting.checkpoint() == plain.checkpoint()
    assert skipped > 50
    assert any(decision.outcome == "act" for decision in rig.decisions)
