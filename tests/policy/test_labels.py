"""Labels of hosts, services and tenants."""

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.policy.inventory import Host, Inventory, Patch, Removed, Service, Tenant, parse_inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World

HOST = Host("h1", "r1", labels={"role": "db", "rack": "given", "id": "given"})
SPARE = Host("h2", "r1", labels={"role": "spare"})
TENANT = Tenant("shop", labels={"tier": "gold"})
SERVICE = Service("web", "g1", "shop", ("h1",), "v1", labels={"team": "front", "group": "given"})
FLEET = Inventory([HOST, SPARE], [TENANT], [SERVICE])


@pytest.fixture
def world() -> World:
    return World.of(parse_policy(default_policy_text()), parse_inventory(msgspec.json.encode(FLEET)))


def test_the_inventorys_own_fields_win_over_given_labels(world: World) -> None:
    labels_of = world.topology.labels_of
    assert labels_of("host", "h1") == {"id": "h1", "rack": "r1", "role": "db"}
    assert labels_of("tenant", "shop") == {"id": "shop", "tier": "gold"}
    assert labels_of("service", "web") == {"id": "web", "tenant": "shop", "group": "g1", "team": "front"}


def test_labels_are_stored_as_they_were_given(world: World) -> None:
    assert World.unpack(world.pack()).topology.inventory() == FLEET


def test_a_patch_says_whose_labels_changed_and_what_they_were(world: World) -> None:
    touched = world.apply(
        Patch(
            [replace(HOST, rack="r2"), replace(SPARE, ready=False), Host("h3", "r1")],
            [Tenant("shop")],
            [SERVICE],
        )
    )
    assert touched.relabelled == {
        ("host", "h1"): {"id": "h1", "rack": "r1", "role": "db"},
        ("tenant", "shop"): {"id": "shop", "tier": "gold"},
    }
    assert ("tenant", "shop") in touched.targets


def test_a_target_that_left_keeps_no_labels(world: World) -> None:
    world.apply(Patch(remove=Removed(hosts=["h2"])))
    assert world.topology.labels_of("host", "h2") == {"id": "h2"}


def test_a_label_must_be_text() -> None:
    with pytest.raises(InvalidInput, match=r"hosts\[0\]\.labels"):
        parse_inventory(
            b'{"hosts": [{"id": "h", "rack": "r", "labels": {"a": 1}}], "tenants": [], "services": []}'
        )
