"""A shard may die at any moment. Its successor replays alone, and the gate's marks and seals do not
change."""

import random

import pytest

from galewatch.errors import Unavailable
from galewatch.gate.dealer.transport import ShardTransport
from galewatch.gate.messages import ShardBatch
from galewatch.gate.pipeline import replay
from galewatch.gate.pipeline.replay import RepeatFilter, SentMessages
from galewatch.gate.transport import Address, Layout
from galewatch_lab.simulation.shard_deaths import MortalShards
from tests.gate.layouts.test_layouts import SEEDS, fold_and_compare, recorded, shortages  # noqa: F401

SHARD = Address("shard")


@pytest.mark.parametrize("seed", SEEDS)
def test_shards_that_die_and_replay_change_no_mark_or_seal(seed):
    (rig, stops), rng = recorded(seed), random.Random(seed)
    shards = MortalShards(None, Layout(rng.choice([1, 2, 3, 5]), rng.choice([1, 2])), rng, death_chance=0.02)
    for stop in stops:
        fold_and_compare(shards.gate, rig, stop, rng)
        if rng.random() < 0.6:
            shards.seal()
    assert shards.deaths > 5


FLAWS = {
    "a receiver takes repeats": (RepeatFilter, "is_new", lambda *_: True),
    "a successor is not told what stands": (
        ShardTransport,
        "standing_commands",
        lambda _: ShardBatch(None, [], False),
    ),
}


@pytest.mark.parametrize("flaw", FLAWS)
def test_a_planted_flaw_in_replacing_a_shard_is_caught(monkeypatch, flaw):
    monkeypatch.setattr(*FLAWS[flaw])
    with pytest.raises((AssertionError, ValueError, KeyError)):
        for seed in SEEDS:
            test_shards_that_die_and_replay_change_no_mark_or_seal(seed)


def test_the_dealer_forgets_whole_stretches_beyond_its_limit_and_never_replays_a_part_of_one(monkeypatch):
    monkeypatch.setattr(replay, "BYTES_MIN", 10)
    sent = SentMessages()
    sent.add(SHARD, b"opening")
    sent.mark_seal(5, {SHARD: b"standing"}, fleet_series=0)
    sent.add(SHARD, b"a")
    assert sent.since(None, SHARD) == [b"opening", b"a"]
    sent.add(SHARD, b"more")
    assert sent.since(5, SHARD) == [b"standing", b"a", b"more"]
    sent.add(SHARD, b"far too much")
    sent.add(SHARD, b"b")
    for sealed_at in None, 5:
        with pytest.raises(Unavailable, match="too much of the log"):
            sent.since(sealed_at, SHARD)
    sent.mark_seal(9, {}, fleet_series=1)
    sent.add(SHARD, b"a larger fleet has more room")
    assert sent.since(9, SHARD) == [b"a larger fleet has more room"]
