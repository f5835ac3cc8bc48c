"""For any log, any numbers of shards and deciders give the same marks and seals as one process.

Members with different layouts vote on those. `GALEWATCH_LAYOUT_SEEDS=100-400` runs other seeds.
"""

import os
import random
from typing import NamedTuple

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.capture import sections_in
from galewatch.evidence import fleet
from galewatch.evidence.rations import RATIONS, Rations
from galewatch.gate import news
from galewatch.gate.gate import Gate
from galewatch.gate.shard.shard import Shard
from galewatch.policy.slices.slice import Slice
from tests.gate.layouts.walk import WideWalk, shrink_limits

SEEDS = range(*map(int, os.environ.get("GALEWATCH_LAYOUT_SEEDS", "0-8").split("-")))
STEPS = 200
SHARDS = 0, 1, 2, 3, 5, 8
"""With none, a gate's one shard shares the dealer's world. Any others get slices, and messages as bytes."""
DECIDERS = 1, 3, 8


class Stop(NamedTuple):
    """What one process had at the end of a round."""

    index: int
    digest: str
    sections: dict[str, bytes]


def sections_of(gate):
    return {name: bytes(content) for name, content in sections_in(gate.checkpoint()).items()}


def recorded(seed):
    walk, stops = WideWalk(seed), []
    for _ in range(STEPS):
        walk.step()
        if walk.rng.random() < 0.15:
            walk.rig.wait(0.02)
            stops.append(Stop(len(walk.rig.entries), walk.rig.gate.digest, sections_of(walk.rig.gate)))
    return walk.rig, stops


def first_difference(ours, theirs, path=""):
    if isinstance(ours, dict) and isinstance(theirs, dict) and list(ours) == list(theirs):
        pairs = ((key, ours[key], theirs[key]) for key in ours)
    elif isinstance(ours, list) and isinstance(theirs, list) and len(ours) == len(theirs):
        pairs = zip(range(len(ours)), ours, theirs, strict=True)
    else:
        return f"{path}: {ours!r:.600} in one process, and {theirs!r:.600} in shards"
    encode = msgspec.msgpack.encode
    return next(
        first_difference(one, other, f"{path}/{key}")
        for key, one, other in pairs
        if encode(one) != encode(other)
    )


def fold_and_compare(gate, rig, stop, rng):
    """Takes the gate up to the stop, in passes of any length."""
    while (done := gate.clock.index) < stop.index:
        if done + 1 in rig.skipped:
            gate.set_aside(rig.entries[done])
        else:
            ends = [
                stop.index,
                done + rng.randint(1, 60),
                *(index - 1 for index in rig.skipped if index > done),
            ]
            gate.apply(rig.entries[done : min(ends)])
    if (sections := sections_of(gate)) != stop.sections:
        both = (
            {name: msgspec.msgpack.decode(sealed[name]) for name in sorted(sealed)}
            for sealed in (stop.sections, sections)
        )
        raise AssertionError(f"layouts differ at entry {stop.index}, in {first_difference(*both)}")
    assert gate.digest == stop.digest, f"layouts differ at entry {stop.index}, in their marks"


def check_layouts(rig, stops, rng, restores):
    """`restores` is the chance that the gate starts again from its seal, in another layout, at each stop."""
    gate = Gate(shards=rng.choice(SHARDS[2:]), deciders=rng.choice(DECIDERS[1:]), shuffle=rng)
    for stop in stops:
        fold_and_compare(gate, rig, stop, rng)
        if rng.random() < restores:
            gate = Gate(
                gate.checkpoint(), shards=rng.choice(SHARDS), deciders=rng.choice(DECIDERS), shuffle=rng
            )


@pytest.fixture(autouse=True)
def shortages(monkeypatch):
    return shrink_limits(monkeypatch)


@pytest.mark.parametrize("seed", SEEDS)
def test_every_layout_gives_the_same_marks_and_seals(seed):
    rig, stops = recorded(seed)
    for restores in 0, 0.4:
        check_layouts(rig, stops, random.Random(seed + restores), restores)


def test_the_logs_exhaust_every_ration_and_hold_every_sort_of_entry(shortages):
    rigs = [recorded(seed)[0] for seed in range(8)]
    assert shortages.keys() == RATIONS.keys()
    kinds = {act.kind for rig in rigs for act in rig.acts.values()}
    assert kinds >= {"drain_host", "undrain_host", "rollback_deploy", "throttle_tenant", "scale_up"}
    memories = [rig.gate.memory for rig in rigs]
    assert any(one.retractions and one.controls.policies_at[1:] for one in memories)
    assert any(one.controls.ended_vetoes for one in memories)
    assert any(rig.has_halted for rig in rigs)
    assert any(rig.gate.world.catalog.epoch_start for rig in rigs)


def without(field):
    """Each shard's survey but the first leaves a field out."""
    return (
        fleet,
        "merged",
        lambda merged: lambda views: replace(merged(views), **{field: getattr(views[0], field)}),
    )


IMPURITIES = {
    "signs of life from one shard": without("signs"),
    "signs of life that one shard awaits": without("awaited"),
    "the fleet's size from one shard": without("counts"),
    "rows counted in one shard": without("further_rows"),
    "a ration spent by shard": (Rations, "take", lambda take: lambda self, _, *more: take(self, 0, *more)),
    "a host silent in one shard": (news, "_merged_hosts", lambda _: lambda parts: parts[0]),
    "silence counted in one shard": (news, "_merged_silence", lambda _: lambda parts: parts[0]),
    "a shard that speaks of every host": (Shard, "owns", lambda _: lambda *_: True),
    "a slice's own numbers": (Slice, "fleet_number", lambda _: lambda _, series: series),
}


@pytest.mark.parametrize("impurity", IMPURITIES)
def test_a_planted_impurity_is_caught(monkeypatch, impurity):
    owner, name, spoil = IMPURITIES[impurity]
    monkeypatch.setattr(owner, name, spoil(getattr(owner, name)))
    with pytest.raises(AssertionError, match="layouts differ"):
        for seed in SEEDS:
            test_every_layout_gives_the_same_marks_and_seals(seed)
