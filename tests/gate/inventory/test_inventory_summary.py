"""After any patches, the arbiter's inventory summary says of the fleet what the whole world does."""

import contextlib
import random
from array import array

import msgspec
import pytest

from galewatch.errors import InvalidInput
from galewatch.evidence.causes import Culprit
from galewatch.gate.dealer import summarize_inventory
from galewatch.gate.messages import InventorySummaryChange
from galewatch.gate.rulebook.inventory_summary import FleetSummary
from galewatch.gate.state.clock import Clock
from galewatch.policy import slots
from galewatch.policy.world import World
from tests.policy.test_slices import Editor


def sent(change):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(change), type=InventorySummaryChange)


def assert_agrees(fleet, world):
    topology, inventory = world.topology, world.topology.inventory()
    assert fleet.targets == world.targets
    assert fleet.having("host", "unready") == {host.id for host in inventory.hosts if not host.ready}
    assert fleet.tenants_by_label == {tenant.id for tenant in inventory.tenants if tenant.by_label}
    assert fleet.having("service", "unconfirmed") == {one.id for one in inventory.services if one.unconfirmed}
    assert fleet.having("service", "redundant") == {one.id for one in inventory.services if one.redundant}
    for of, targets in world.targets.items():
        assert fleet.protected[of] == set(topology.protected[of])
        assert fleet.having(of, "unlisted") == set(topology.unlisted[of])
        for name, slot in targets.items():
            served = topology.services_served_by(name) if of == "host" else ()
            reach = [2 * slot] if of == "service" else array("i", fleet.columns.sorts[of].reaches[slot])
            assert sorted({entry >> 1 for entry in reach}) == list(topology.services_of(of, name))
            assert sorted({entry >> 1 for entry in reach if entry & 1}) == list(served)
            assert fleet.owner(of, name) == world.groups[topology.deciders(of)[0][slot]]
            assert fleet.labels_of(of, name) == topology.labels_of(of, name)
    for service in inventory.services:
        slot, details = world.targets["service"][service.id], fleet.details("service", service.id)
        assert (fleet.name_at("service", slot), fleet.columns.serving_hosts[slot]) == (
            service.id,
            topology.serving_hosts[slot],
        )
        assert (details.depends_on, details.templates) == (service.depends_on, service.templates)
        racks = {
            host.rack for host in inventory.hosts if fleet.touches(Culprit("rack", host.rack), service.id)
        }
        assert racks == set(map(topology.rack_of, service.hosts))


@pytest.mark.parametrize("seed", range(16))
def test_an_outline_follows_patches_through_epochs(seed, monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 3))
    monkeypatch.setattr(summarize_inventory, "TARGETS_PER_PIECE", 4)
    editor, world, fleet, epochs = Editor(seed), World.empty(), FleetSummary([]), 0
    moves, rng, world.topology.is_brief = summarize_inventory.MovedInstances(), random.Random(seed), seed % 2

    def tell_moves():
        if moved := moves.take(world.topology, Clock()):
            fleet.follow_moves(moved)

    for editor.turn in range(400):
        touched = None
        with contextlib.suppress(InvalidInput, ValueError):
            if not world.topology.slots.has_room_for(patch := editor.patch(world)):
                tell_moves()
            touched = world.apply(patch)
        if touched:
            epochs += bool(touched.closed)
            moves.add(touched)
            if patch.tenants or not touched.is_only_moves:
                fleet.follow(sent(summarize_inventory.change(world, patch, touched, Clock())))
        if rng.random() < 0.4:
            tell_moves()
            assert_agrees(fleet, world)
    assert_agrees(FleetSummary(map(sent, summarize_inventory.pieces(world))), world)
    assert epochs
