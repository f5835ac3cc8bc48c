"""Open bugs of the upgrade from 0.6.0, and of changing machines. Each test asserts what is promised."""

import msgspec
import pytest

from galewatch.discovery.prometheus import inventory_of
from galewatch.discovery.table import Table
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.schema import Labels


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("bug 468: a service that 0.6.0 had merged is split, and no part keeps the id that is held")
def test_468_a_service_that_0_6_0_merged_across_namespaces_keeps_its_id():
    pods = {"prod": "a", "stage": "b"}
    instances = [{"id": f"{namespace}/web-0", "host": host} for namespace, host in pods.items()]
    logged = {
        "hosts": [{"id": host, "rack": "r"} for host in pods.values()],
        "tenants": [{"id": "prod"}],
        "services": [{"id": "web", "group": "g", "tenant": "prod", "version": "", "instances": instances}],
    }
    targets = [
        {"labels": {"service": "web", "namespace": namespace, "pod": "web-0", "node": host}, "health": "up"}
        for namespace, host in pods.items()
    ]
    listed = msgspec.json.encode({"data": {"activeTargets": targets}})
    found = inventory_of(listed, Table(parse_inventory(msgspec.json.encode(logged))), Labels())
    assert "web" in [one.id for one in found.services]
