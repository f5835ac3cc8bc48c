"""Which machines of a zone run the parts of its gate."""

import random
from collections import Counter

import pytest

from galewatch.cluster import sizing
from galewatch.cluster.config import Machine
from galewatch.gate.parts import assembly
from galewatch.gate.pipeline import placement
from galewatch.gate.pipeline.placement import Zone
from galewatch.gate.transport import COMMONS, DEALER, Layout

NORTHGALE = 292_000


def zone_of(series, *cores):
    machines = [
        Machine(f"n{number}", "localhost", 20 * number, 0, not number) for number in range(len(cores))
    ]
    return Zone(machines[0], dict(zip(machines, cores, strict=True)), series)


def shard_counts(places):
    return Counter(machine.name for address, machine in places.items() if address.role == "shard")


@pytest.mark.parametrize(
    ("times", "machines", "shards", "workers"),
    [
        (10, 3, [3, 2], 4),
        (30, 3, [2, 2], 5),
        (30, 5, [3, 3, 3, 3], 5),
        (100, 5, [6, 6, 5, 5], 5),
        (100, 8, [4, 3, 3, 3, 3, 3, 3], 4),
    ],
)
def test_the_layouts_on_machines_of_eight_cores(times, machines, shards, workers):
    zone = zone_of(times * NORTHGALE, *[8] * machines)
    chosen = sizing.choose(zone.series, 0, 8, True, zone.other_cores)
    places = placement.place(Layout(chosen.shards, chosen.deciders), zone)
    assert chosen.deciders == 3 and places[COMMONS] == zone.member
    assert [shard_counts(places)[f"n{number}"] for number in range(1, machines)] == shards
    assert sizing.choose(zone.series, 1 / (machines - 1), 8, False).workers == workers


def test_the_deciders_leave_a_member_that_has_no_room_for_them():
    assert placement.place(Layout(4, 3), zone_of(10 * NORTHGALE, 4, 8, 16))[COMMONS].name == "n2"


@pytest.mark.parametrize("seed", range(50))
def test_every_part_has_a_place_and_a_machine_that_returns_gets_its_share_back(seed):
    rng = random.Random(seed)
    zone = zone_of(rng.randrange(50 * NORTHGALE), *rng.choices([0.5, 2, 8, 32], k=rng.randint(2, 6)))
    places = placement.place(layout := Layout(rng.randint(1, 64), rng.randint(1, 8)), zone)
    assert places.keys() == {DEALER, *assembly.addresses(layout)} and places[DEALER] == zone.member
    assert {places[address] for address in places if address.role == "decider"} <= {places[COMMONS]}
    assert (
        placement.rebalanced(layout, zone._replace(cores=dict(reversed(zone.cores.items()))), places)
        == places
    )
    for lost in zone.cores.keys() - {zone.member, places[COMMONS]}:
        staying = {address: machine for address, machine in places.items() if machine != lost}
        lamed = placement.with_shards(layout, zone.without(lost), staying)
        assert (
            lamed.keys() == places.keys() and staying.items() <= lamed.items() and lost not in lamed.values()
        )
        whole = placement.rebalanced(layout, zone, lamed)
        assert shard_counts(whole) == shard_counts(places)
        assert len(whole.items() - lamed.items()) == shard_counts(places)[lost.name]
