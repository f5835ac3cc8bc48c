"""0.6.0 made one service of a name that Prometheus had in several namespaces. Its hold goes to each part."""

import pytest

from galewatch.gate import checkpoint, records
from galewatch.gate.gate import Gate
from galewatch_compat import reopen
from tests.gate.rig import Rig
from tests.gate.upgrade.test_labels_after_an_upgrade import reopened

PROMETHEUS = "http://prometheus/api/v1/targets"


def upgraded(rig, monkeypatch):
    monkeypatch.setattr(reopen, "_FORMAT_OF_0_6_0", checkpoint.FORMAT)
    reopened(rig)
    rig.gate = Gate(rig.gate.checkpoint())


def add(rig, *names, hosts=("h1", "h2", "h3")):
    services = [{"id": one, "group": "g0", "tenant": "t0", "hosts": hosts, "version": "v1"} for one in names]
    assert not rig.patch(services=services).error


def held(rig):
    return {hold.target for hold in rig.gate.memory.controls.all_holds}


def holding(source=PROMETHEUS, kind=None):
    rig = Rig()
    add(rig, "other/s1")
    rig.record(records.Setting("inventory", source))
    rig.record(records.Hold("service", "s1", True, kind, author="ann"))
    return rig


@pytest.mark.parametrize(("kind", "rule"), [(None, "hold"), ("rollback_deploy", "operator")])
def test_no_part_of_a_held_service_is_rolled_back(monkeypatch, kind, rule):
    upgraded(rig := holding(kind=kind), monkeypatch)
    add(rig, "prod/s1", "stage/s1", "prod/s2")
    add(rig, "other/s1", hosts=["h4"])
    assert held(rig) == {"s1", "prod/s1", "stage/s1"}
    for name in rig.gate.memory.roster.workers:
        rig.record(records.Join(name, "s"))
    rig.bad_deploy("prod/s1", "v2")
    assert rig.vote("rollback_deploy", "prod/s1", params={"from": "v2", "to": "v1"}) == [rule]


def test_a_part_that_is_released_stays_so(monkeypatch):
    upgraded(rig := holding(), monkeypatch)
    add(rig, "prod/s1")
    assert not rig.record(records.Hold("service", "prod/s1", False)).error
    add(rig, "prod/s1", hosts=["h4"])
    assert held(rig) == {"s1"}


def test_a_hold_from_after_the_upgrade_is_on_one_service(monkeypatch):
    upgraded(rig := holding(), monkeypatch)
    for is_held in False, True:
        assert not rig.record(records.Hold("service", "s1", is_held)).error
    add(rig, "prod/s1")
    assert held(rig) == {"s1"}


@pytest.mark.parametrize("source", [None, "kubernetes:///config"])
def test_no_other_source_merged_services(monkeypatch, source):
    upgraded(rig := holding(source), monkeypatch)
    add(rig, "prod/s1")
    assert held(rig) == {"s1"}
