"""Timelines are compressed, and nothing but memory shows it."""

import random

import pytest

from galewatch.evidence.deploys.releases import DeployNotice, Proof, Verdict, VersionFailure, Wait
from galewatch.evidence.deploys.storage import histories, packed_store
from galewatch.gate.gate import Gate
from tests.memory.ageing import Ageing


def timeline(draw):
    ts = draw.random()
    proof = Proof("errors", 7, (1, 3), ts)
    verdict = Verdict("v1", 0.0, ts, (VersionFailure("errors"),), calm_to={"errors": ts}, proofs=(proof,))
    return DeployNotice("v1", 0.0, 0), DeployNotice(
        "vé", ts, 9, before=verdict, counts_from=(Wait("errors", ts),)
    )


@pytest.mark.parametrize("seed", range(3))
def test_it_reads_as_a_dictionary_does_and_a_copy_stays_as_it_was(seed):
    draw, plain, ours = random.Random(seed), {}, histories.timeline_store()
    for time in range(500):
        series, before, copy = draw.randrange(50), dict(plain), ours.copy()
        assert (ours.get(series), series in ours) == (plain.get(series), series in plain)
        if draw.random() < 0.7:
            ours[series] = plain[series] = timeline(draw)
        else:
            assert ours.pop(series, None) == plain.pop(series, None)
        ours.tidy(time)
        assert [(one, ours.peek(one)) for one in ours] == list(plain.items())
        assert copy == before


def test_a_snapshot_is_the_same_whenever_timelines_are_compressed(monkeypatch):
    fleet = Ageing(5)
    fleet.live(3)
    for open_s in 0.0, float("inf"):
        monkeypatch.setattr(packed_store, "OPEN_S", open_s)
        (gate := Gate()).apply(fleet.entries)
        assert gate.checkpoint() == fleet.gate.checkpoint()
