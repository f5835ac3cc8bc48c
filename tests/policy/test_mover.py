"""Moves that a kernel reads, against the same patches decoded and applied."""

import contextlib
import random

import msgspec
import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.native.moves import DECLINED
from galewatch.policy import slots
from galewatch.policy.inventory import Host, Instance, Patch, Service, Tenant, Update, decode_patch
from galewatch.policy.partitions import PARTITIONS
from galewatch.policy.patching import mover as movers
from galewatch.policy.patching.mover import Mover
from galewatch.policy.slices.audience import ByPartition
from galewatch.policy.slices.cut import Cut, MoveCut
from galewatch.policy.slices.cutter import Cutter
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import World
from galewatch_lab.simulation.random_patches import RandomPatches
from tests.policy.test_topology import POLICY


def cutter_of(first):
    world = World.empty().with_policy(POLICY)
    world.topology.is_brief = True
    world.apply(first)
    return Cutter(world, ByPartition({number: range(number, PARTITIONS, 3) for number in range(3)}))


def apply_alone(cutter, patch, time):
    """Returns its cuts, and the slots that it named, or None if it is refused."""
    with contextlib.suppress(InvalidInput):
        cutter.world.vet(patch)
        touched = cutter.world.apply(patch, time)
        return cutter.cut(patch, touched), touched.named


def follow_alike(by_cuts, cut, by_moves, sent, is_calm):
    wanted = by_cuts.follow(cut, 0)
    if isinstance(sent, MoveCut) and is_calm is not None:
        touched = by_moves.follow_unless_calm(sent, 0, lambda *_: is_calm)
    else:
        touched = by_moves.follow(sent, 0)
    assert touched == wanted or (is_calm and not (touched or wanted.readiness or wanted.reversioned))
    by_moves.world.catalog.version = by_cuts.world.catalog.version  # No frame names a slice's version.
    assert_same(by_cuts.world, by_moves.world)
    for slot in by_cuts.world.topology.live("service").tolist():
        assert by_cuts.world.topology.census(slot) == by_moves.world.topology.census(slot)


def assert_same(world, other):
    assert world.pack() == other.pack()
    assert world.present.tolist() == other.present.tolist()
    assert world.topology.serving_hosts.tolist() == other.topology.serving_hosts.tolist()


@pytest.mark.parametrize("seed", range(12))
def test_moves_give_the_same_world_and_the_same_cuts_as_patches_that_are_decoded(seed, monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 24))
    patches, draw, moves, with_lost_aliases = RandomPatches(seed), random.Random(seed), 0, 0
    decoded, moving = map(cutter_of, [patches.first()] * 2)
    decoded.world.topology.moves.apply = lambda *_: DECLINED  # Python reads all of its patches.
    mover = Mover(moving.world.topology)
    slices = [[Slice.open(decoded.opening(consumer)) for _ in range(2)] for consumer in range(3)]
    for time in range(0, 6000, 10):
        patch = patches.mostly_moves(decoded.world.topology)
        wanted = apply_alone(decoded, patch, time)
        sent = cuts = wanted[0] if wanted else {}
        if moved := mover.move(encode(patch), time):
            _, named = wanted
            service, joined, slots_named, touched = moved
            assert slots_named == [naming.slot for naming in named]
            if touched:
                assert moving.cut(patch, touched) == cuts
            else:
                assert dict.fromkeys(moving.readers_of_move(service, joined), Cut(patch, joined)) == cuts
                sent = dict.fromkeys(cuts, MoveCut(service, encode(patch), joined))
            moves += 1
            with_lost_aliases += any(cut.lost_aliases for cut in cuts.values())
        else:
            if not moving.world.topology.slots.has_room_for(patch):
                mover.settle(moving.world)
            assert apply_alone(moving, patch, time) == wanted
        for consumer, (by_cuts, by_moves) in enumerate(slices):
            if consumer in cuts:
                follow_alike(
                    by_cuts, cuts[consumer], by_moves, sent[consumer], draw.choice([None, False, True])
                )
        if draw.random() < 0.2:
            mover.settle(moving.world)
            assert_same(moving.world, decoded.world)
    assert moves > 50
    assert with_lost_aliases


def web(**more):
    return Service("web", "g", "t", **{"version": "v1", "instances": (Instance("a", "h1", "v1"),), **more})


def small_fleet(*services):
    cutter = cutter_of(Patch([Host("h1", "r"), Host("h2", "r")], [Tenant("t")], list(services)))
    cutter.world.grow({"instance": 100})
    return cutter.world


def test_a_plain_move_is_never_decoded_and_a_labelled_one_only_once(monkeypatch):
    plain, labelled = Service("db", "g", "t", ("h1",), "v1"), web(labels={"b": "1", "a": "2"})
    mover, decodings = Mover(small_fleet(plain, labelled).topology), []
    monkeypatch.setattr(movers, "decode_patch", lambda patch: decodings.append(patch) or decode_patch(patch))
    assert mover.move(encode(Patch(services=[replace(plain, hosts=("h2",))])), 0) and not decodings
    for id_ in "bcd":
        assert mover.move(encode(Patch(services=[replace(labelled, instances=(Instance(id_, "h1"),))])), 0)
    assert len(decodings) == 1


@pytest.mark.parametrize("seed", range(4))
def test_a_damaged_patch_is_declined_or_does_what_its_decoding_does(seed):
    draw, pod = random.Random(seed), Instance("b", "h2", "v2", ready=False, aliases=("10.0.0.1",))
    sound = [Patch(services=[web(instances=(pod,))]), Patch(updates=[Update("web", (pod,), ("a",))])]
    taken = 0
    for _ in range(300):
        damaged = bytearray(encode(draw.choice(sound)))
        at = draw.randrange(len(damaged))
        damaged[at : at + draw.choice([0, 1, 1, 1, 50])] = draw.randbytes(draw.choice([0, 1, 1]))
        world, other = small_fleet(web()), small_fleet(web())
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            is_moved = False
            is_moved = (mover := Mover(world.topology)).move(bytes(damaged), 0)
        if is_moved:
            other.apply(decode_patch(damaged))
            mover.settle(world)
            taken += 1
        assert_same(world, other)
    assert taken
