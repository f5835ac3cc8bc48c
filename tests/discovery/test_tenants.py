"""The Kubernetes actuator never meets tenants that were named by a label."""

import json

import pytest
from msgspec.structs import replace

from galewatch.discovery.prometheus import inventory_of
from galewatch.discovery.table import InventoryTable
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.policy.inventory import Tenant
from galewatch.policy.schema import Labels
from tests.discovery.test_prometheus import informed
from tests.gate.rig import Rig

KUBERNETES = "kubernetes:///config"
BY_LABEL = f"{KUBERNETES}?rack=row&tenant=customer"


def is_taken(rig, name, value):
    rig.record(records.Setting(name, value))
    return rig.gate.memory.controls.setting(name) == value


@pytest.mark.parametrize("order", [1, -1])
def test_whichever_is_set_second_is_refused(order):
    rig, settings = Rig(), [("actuator", KUBERNETES), ("inventory", BY_LABEL)][::order]
    assert [is_taken(rig, *setting) for setting in settings] == [True, False]


@pytest.mark.parametrize("source", [f"{KUBERNETES}?rack=tenant&tenant=", "http://cmdb/fleet?tenant=all"])
def test_other_sources_go_with_it(source):
    rig = Rig()
    assert is_taken(rig, "actuator", KUBERNETES) and is_taken(rig, "inventory", source)


def test_it_is_refused_for_as_long_as_such_tenants_outlive_their_source():
    rig = Rig()
    rig.patch(tenants=[{"id": "acme", "by_label": True}, {"id": "shop", "by_label": True}])
    rig.gate = Gate(rig.gate.checkpoint())
    assert not is_taken(rig, "actuator", KUBERNETES)
    rig.patch(tenants=[{"id": "shop"}])
    assert not is_taken(rig, "actuator", KUBERNETES)
    rig.patch(remove={"tenants": ["acme"]})
    assert is_taken(rig, "actuator", KUBERNETES)


def test_no_such_tenant_can_join_while_it_is_the_actuator():
    rig = Rig()
    assert is_taken(rig, "actuator", KUBERNETES)
    assert rig.patch(tenants=[{"id": "acme", "by_label": True}]).error
    assert "acme" not in rig.gate.world.targets["tenant"]


def test_a_prometheus_targets_tenant_is_one_if_its_namespace_has_another_name():
    labels = [{"tenant": "acme", "namespace": "shop"}, {"tenant": "db", "namespace": "db"}, {"tenant": "vm"}]
    text = json.dumps({"data": {"activeTargets": [{"labels": each} for each in labels]}}).encode()
    tenants = inventory_of(text, InventoryTable(), Labels(), informed()).tenants
    assert [replace(one, labels={}) for one in tenants] == [Tenant("acme", True), Tenant("db"), Tenant("vm")]
    assert tenants[0].labels == {"namespace": "shop", "tenant": "acme"}
