"""A first inventory that arrives in pieces."""

import asyncio
import contextlib
import random

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.cluster.config import Machine
from galewatch.errors import InvalidInput
from galewatch.gate import api, records
from galewatch.gate.dealer.names import RecentNames
from galewatch.gate.gate import Gate
from galewatch.gateway.backend import founding
from galewatch.log.entries import Entry, Kind
from galewatch.policy import world as worlds
from galewatch.policy.inventory import PATCH_SUBJECTS_MAX
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World
from galewatch_lab.simulation.random_patches import RandomPatches
from tests.cluster import QUICK, Cluster, samples, small_inventory, webhook
from tests.gate.inventory.test_inventory_summary import assert_agrees

POLICY = parse_policy(default_policy_text())
LAST = records.Configure(
    0, "c", POLICY, founders=[Machine(f"n{zone}", "localhost", 1, zone, True) for zone in range(5)]
)


def records_of(inventory, monkeypatch, size=3):
    monkeypatch.setattr(founding, "PATCH_SUBJECTS_MAX", size)
    return founding.records_of(msgspec.json.encode(inventory), LAST)


def fold(gate, record):
    """Returns the answer, once a tick has ended the record's round."""
    index, position = gate.clock.index + 1, gate.clock.position + 1
    pairs = enumerate([(Kind.RECORD, records.pack_record(record)), (Kind.TICK, b"")])
    gate.apply(
        Entry(index + n, 1, position + n, 1, 1e9, 0.0, kind, [], [], payload) for n, (kind, payload) in pairs
    )
    return gate.view.answers[position]


def random_inventory(seed):
    patches, world = RandomPatches(seed), World.empty()
    for patch in patches.first(), *(patches.next() for _ in range(60)):
        with contextlib.suppress(InvalidInput):
            world.vet(patch)
            world.apply(patch)
    return world.topology.inventory()


def owners_of(world):
    return {
        of: [column[: len(slots)].tolist() for column in world.topology.deciders(of)]
        for of, slots in world.targets.items()
    }


@pytest.mark.parametrize("seed", range(12))
def test_pieces_make_the_same_fleet_in_every_layout_though_they_repeat_and_gates_restart(seed, monkeypatch):
    inventory, rng, whole = random_inventory(seed), random.Random(seed), Gate()
    (only,) = records_of(inventory, monkeypatch, 1000)
    fold(whole, only)
    streamed, gates = records_of(inventory, monkeypatch), {shards: Gate(shards=shards) for shards in (0, 3)}
    for count, record in enumerate(streamed):
        assert not gates[0].world.version
        for sent in rng.choice(streamed[: count or 1]), record:
            assert [fold(gate, sent).error for gate in gates.values()] == [None, None]
        if rng.random() < 0.3:
            gates[3] = Gate(gates[3].checkpoint(), shards=3)
    assert gates[0].checkpoint() == gates[3].checkpoint()
    for gate in gates.values():
        assert (gate.world.version, gate.world.topology.inventory()) == (1, inventory)
        assert (gate.world.live_series, owners_of(gate.world)) == (
            whole.world.live_series,
            owners_of(whole.world),
        )
        assert gate.memory.controls.modes == whole.memory.controls.modes
        assert_agrees(gate.commons.summary.fleet, gate.world)


def test_a_member_with_another_file_cannot_mix_it_in(monkeypatch):
    first, piece, second, *rest = records_of(small_inventory(), monkeypatch)
    gate = Gate()
    assert [fold(gate, record).error for record in (first, piece)] == [None, None]
    assert fold(gate, replace(piece, patch=second.patch)).error == "conflict"
    assert "inventory.json" in fold(gate, replace(second, patch=piece.patch)).message
    assert not any(fold(gate, record).error for record in (second, *rest))
    assert "founded already" in fold(gate, replace(piece, producer="late")).message


def test_gateways_fetch_no_names_until_the_last_piece_is_in(monkeypatch):
    *pieces, last = records_of(small_inventory(), monkeypatch)
    names = RecentNames(gate := Gate(), 0)
    for record in pieces:
        fold(gate, record)
        assert (told := names.after(api.NewsCursor(), gate.clock.index)).whole is None
    fold(gate, last)
    assert names.after(told.names.cursor, gate.clock.index).whole


def test_the_limit_on_series_grows_with_the_fleet(monkeypatch):
    monkeypatch.setattr(worlds, "SERIES_MAX", 100)
    first, *_ = records_of(small_inventory(), monkeypatch)
    assert fold(Gate(), first).error is None
    monkeypatch.setattr(worlds, "SERIES_PER_SLOT_MAX", 1)
    assert "series, and the limit is" in fold(Gate(), first).message


def test_a_real_cluster_is_founded_in_pieces_and_then_decides(tmp_path):
    inventory, cluster = small_inventory(), Cluster(tmp_path / "cluster", nodes=5)
    inventory["tenants"] += [{"id": f"idle-{number}"} for number in range(PATCH_SUBJECTS_MAX)]
    with webhook() as target:
        asyncio.run(cluster.init(inventory, target.url, QUICK))
        try:
            asyncio.run(cluster.start_all())
            assert cluster.json("GET", "/v1/inventory", on="n3") == inventory
            pieces = [line for line in cluster.lines("/v1/log?events=0") if line.get("type") == "founding"]
            assert len({line["inventory_digest"] for line in pieces}) == 5
            cluster.send(samples("hw_errors", 50, host="h1"))
            cluster.decided("drain_host", "h1")
        finally:
            for name in cluster.running:
                cluster.kill(name)
