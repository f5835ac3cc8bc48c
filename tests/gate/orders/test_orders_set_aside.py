"""Every copy of an order gets the first one's answer, whichever of them are set aside."""

import random

import pytest
from msgspec.structs import replace

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Kind
from galewatch.policy.inventory import Host, Patch

PATCH = records.pack_patch(Patch(hosts=[Host("new", "r0")]))
ORDERS = {
    "mode": lambda rig: records.SetMode("drain_host", "shadow", key="k"),
    "hold": lambda rig: records.Hold("host", "h5", True, key="k"),
    "action": lambda rig: records.Request("drain_host", "h5", rig.head, key="k"),
    "patch": lambda rig: records.Change(PATCH, key="k"),
    "numbered patch": lambda rig: records.Change(PATCH, "p", 1),
    "inventory": lambda rig: records.Configure(rig.gate.world.version, "c", patch=PATCH, key="k"),
}


def set_aside(rig, order, shards=0):
    entry = rig.entry(Kind.RECORD, records.pack_record(order) if order else b"")
    gate = Gate(rig.gate.checkpoint(), shards=shards)
    rig.take(gate.set_aside(entry))
    rig.gate = Gate(gate.checkpoint())
    return gate.view.answers.get(entry.first)


@pytest.mark.parametrize("name", ORDERS)
@pytest.mark.parametrize("is_first_set_aside", [False, True])
def test_all_copies_get_one_answer(rig, name, is_first_set_aside):
    order, rng = ORDERS[name](rig), random.Random(name)
    first = set_aside(rig, order, rng.choice([0, 2])) if is_first_set_aside else rig.record(order)
    assert ("set aside" in first.message) == bool(first.error) == is_first_set_aside
    for shards in rng.sample([None, 0, 2], 3):
        assert (rig.record(order) if shards is None else set_aside(rig, order, shards)) == first
    if is_first_set_aside:
        assert "new" not in rig.gate.world.targets["host"]
        assert not (rig.decisions or rig.gate.memory.controls.holds)


@pytest.mark.parametrize("name", ["mode", "patch", "numbered patch", "inventory"])
def test_it_can_be_tried_again_under_a_new_key(rig, name):
    set_aside(rig, order := ORDERS[name](rig))
    assert rig.record(replace(order, key="another")).error is None


def test_what_a_gateway_has_carried_out_or_refused_keeps_its_answer(rig):
    intent, patch = records.Intent("rotate", key="k"), records.Change(PATCH, key="k")
    assert set_aside(rig, replace(intent, outcome="done")).error is None
    assert rig.record(intent).message == "done"
    assert set_aside(rig, records.Refused(patch, "conflict", "no")).error == "conflict"
    assert rig.record(patch).error == "conflict"


def test_an_unread_record_is_not_said_to_be_refused_and_may_have_withdrawn_a_vote(rig):
    assert set_aside(rig, None) is None
    assert not any(worker.session for worker in rig.gate.memory.roster.workers.values())
