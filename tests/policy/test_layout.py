"""The compact inventory says what the inventory does, through any series of changes."""

import random

import pytest

from galewatch.policy.catalog import Catalog
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World


def some_inventory(rng):
    def some(prefix, least):
        return rng.sample([f"{prefix}{n}" for n in range(8)], rng.randint(least, 8))

    hosts, tenants = some("h", 3), some("t", 1)
    services = [
        Service(
            name,
            some("g", 1)[0],
            rng.choice(tenants),
            tuple(rng.sample(hosts, rng.randint(0, 3))),
            some("v", 1)[0],
        )
        for name in some("s", 0)
    ]
    return Inventory([Host(name, some("r", 1)[0]) for name in hosts], list(map(Tenant, tenants)), services)


@pytest.mark.parametrize("seed", range(20))
def test_a_world_matches_its_inventory_and_instances_keep_their_numbers(seed, monkeypatch):
    monkeypatch.setattr("galewatch.policy.inventory._BATCH", 3)
    rng, policy = random.Random(seed), parse_policy(default_policy_text())
    catalog, ever = Catalog(), {}
    for _ in range(5):
        inventory = some_inventory(rng)
        catalog = catalog.extended(policy, inventory)
        world = World.unpack(World(policy, inventory, catalog).packed)
        now = [(service.id, host) for service in inventory.services for host in service.hosts]
        ever |= dict.fromkeys(now)
        numbers = zip(catalog.instance_services, catalog.instance_hosts, strict=True)
        assert [(catalog.services[service], catalog.hosts[host]) for service, host in numbers] == list(ever)
        assert world.inventory == inventory
        assert dict(world.services) == {service.id: service for service in inventory.services}
        assert world.rack_of == {host.id: host.rack for host in inventory.hosts}
        assert world.targets["tenant"] == {t.id: catalog.tenants.index(t.id) for t in inventory.tenants}
        for host in catalog.hosts:
            running = [service for service, on in ever if on == host and (service, on) in now]
            assert list(world.named("service", world.related("host", host, "service"))) == running
