"""What a person is told when an action is held up, or someone else undoes it."""

import pytest

from galewatch.gate import records
from tests.gate.rig import Rig


def host_of(rig):
    return next(iter(rig.gate.world.targets["host"]))


@pytest.mark.parametrize("is_repaired", [False, True])
def test_an_undone_drain_pages_only_if_the_host_still_fails_a_minute_later(is_repaired):
    rig = Rig()
    rig.fail(host := host_of(rig))
    rig.do("drain_host", host)
    rig.record(records.Reverted(rig.last_act().id, "drain_host", host, "someone reopened the node"))
    rig.wait(45)
    assert not rig.pages
    (rig.heal if is_repaired else rig.fail)(host)
    rig.wait(16)
    assert list(rig.pages) == [f"reverted drain_host {host}"] * (not is_repaired)
    rig.heal(host)
    rig.wait(1)
    assert not rig.pages


def test_an_action_pages_while_it_has_been_blocked_in_the_same_way_for_a_minute():
    rig = Rig()
    rig.fail(host := host_of(rig))
    rig.vote("drain_host", host)
    rig.claim(act := rig.last_act())
    paged = []
    for note in "blocked: a, b", "blocked: b", "blocked: b", "waiting for b", "waiting for b":
        rig.record(records.Result(act.id, act.attempt, "e", "running", note))
        rig.fail(host)
        rig.wait(40)
        paged.append(f"held up {act.id}" in rig.pages)
    assert paged == [False, False, True, False, False]
