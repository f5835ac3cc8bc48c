"""A topology that changes in place, against plain dictionaries."""

import random

import msgspec
import numpy as np
import pytest

from galewatch.errors import InvalidInput
from galewatch.policy import slots
from galewatch.policy.catalog import STRAY, Catalog, encode_stored
from galewatch.policy.inventory import Host, Inventory, Patch, Removed, Service, Tenant, parse_patch
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import Need, World
from tests.cluster import small_inventory

POLICY = parse_policy(default_policy_text())


def founded(hosts=40):
    return World.of(POLICY, msgspec.convert(small_inventory(hosts), Inventory))


class Model:
    def __init__(self, seed):
        self.rng, self.hosts, self.tenants, self.services = random.Random(seed), {}, {}, {}

    def name(self, letter):
        return f"{letter}{self.rng.randrange(25)}"

    def patch(self):
        """Often a wrong one."""
        rng, name = self.rng, self.name
        hosts = {name("h"): name("r")[:2] for _ in range(rng.randrange(3))}
        tenants = {name("t") for _ in range(rng.random() < 0.3)}
        known, services = sorted({*self.hosts, *hosts}), {}
        for _ in range(rng.randrange(3)):
            on = rng.sample(known, min(len(known), rng.randrange(5)))
            tenant = rng.choice(sorted({*self.tenants, *tenants, name("t")}))
            services[name("s")] = name("g"), tenant, tuple(on), name("v")[:2], (name("s"),) * rng.randrange(2)
        given = zip("hts", (hosts, tenants, services), strict=True)
        gone = [sorted({name(letter) for _ in range(rng.randrange(3))} - set(its)) for letter, its in given]
        return Patch(
            [Host(*host) for host in hosts.items()],
            [Tenant(tenant) for tenant in sorted(tenants)],
            [Service(service, *fields) for service, fields in services.items()],
            Removed(*gone),
        )

    def accepts(self, patch):
        after = [
            {name: item for name, item in (old | {new.id: new for new in given}).items() if name not in gone}
            for old, given, gone in (
                (self.hosts, patch.hosts, patch.remove.hosts),
                (self.tenants, patch.tenants, patch.remove.tenants),
                (self.services, patch.services, patch.remove.services),
            )
        ]
        if any(s.tenant not in after[1] or not after[0].keys() >= {*s.hosts} for s in after[2].values()):
            return False
        self.hosts, self.tenants, self.services = after
        return True

    def keys(self):
        instances = [(service.id, host) for service in self.services.values() for host in service.hosts]
        return {
            *((signal, *instance, None) for instance in instances for signal in ("error_rate", "latency_ms")),
            *((signal, None, host, None) for host in self.hosts for signal in ("hw_errors", "burn_in")),
            *((signal, None, None, tenant) for tenant in self.tenants for signal in ("quota_used", "launch")),
            *(("deploy", service, None, None) for service in self.services),
        }

    def check(self, world):
        inventory, topology, present = (
            world.topology.inventory(),
            world.topology,
            np.flatnonzero(world.present),
        )
        listed = [
            {item.id: item for item in its}
            for its in (inventory.hosts, inventory.tenants, inventory.services)
        ]
        assert listed == [self.hosts, self.tenants, self.services]
        keys = world.catalog.keys_of(present)
        assert (set(keys), len(keys)) == (self.keys(), len(self.keys()))
        assert [world.series_named(*key) for key in keys] == present.tolist()
        for host in self.hosts.values():
            assert topology.ready_in_rack[host.rack] == sum(
                other.rack == host.rack for other in self.hosts.values()
            )
            services = {service.id for service in self.services.values() if host.id in service.hosts}
            assert set(world.named("service", topology.services_of("host", host.id))) == services
            assert len(world.deciders(Need("drain_host", host.id))) == min(2, len(world.groups))
        for tenant in self.tenants:
            services = {service.id for service in self.services.values() if service.tenant == tenant}
            assert set(world.named("service", topology.services_of("tenant", tenant))) == services
        for service in self.services.values():
            need, series = (
                Need("rollback_deploy", service.id),
                world.series_about("error_rate", "service", service.id),
            )
            assert {world.subject_name(one, "host") for one in series} == set(service.hosts)
            assert world.owner(need) == service.group
        assert world.series_read_by(world.groups).tolist() == world.present.tolist()


@pytest.mark.parametrize("seed", range(6))
def test_random_patches_match_a_model_and_every_old_number_keeps_its_name(seed, monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 6))
    model, world = Model(seed), World.unpack(World.of(POLICY, Inventory([], [], [])).pack())
    twin, epochs, frames = World.unpack(world.pack()), [], []
    for _ in range(500):
        patch, before = model.patch(), world.pack()
        if not model.accepts(patch):
            with pytest.raises(InvalidInput):
                world.apply(patch)
            assert world.pack() == before
            continue
        epochs += filter(None, [world.apply(patch).closed])
        model.check(world)
        twin.apply(patch)
        assert twin.pack() == world.pack()
        twin, series = World.unpack(twin.pack()), np.flatnonzero(world.present)
        frames.append((world.catalog.version, series, world.catalog.keys_of(series)))
    assert len(epochs) > 3
    for version, series, keys in frames:
        stored = next((e.catalog for e in epochs if e.first_version <= version <= e.last_version), None)
        catalog = Catalog.of_closed(stored) if stored else world.catalog
        assert catalog.keys_of(series) == keys
        now, freed_at = world.catalog.keys_of(series), world.catalog.freed_at(series)
        assert all(key == now[row] for row, key in enumerate(keys) if freed_at[row] <= version)


def test_tables_that_grow_in_place_are_the_same_as_copied_ones(monkeypatch):
    copied, growths = founded(100), [{"instance": 50}, {"host": 10}, {"instance": 5000}, {"service": 20}]
    for more in growths:
        copied.grow(more)
    monkeypatch.setattr("galewatch.native.arenas._IN_PLACE_MIN", 0)
    world = founded(100)
    for more in growths:
        before = world.present
        world.grow(more)
    assert np.shares_memory(before, world.present)
    for name in "present", "series", "series_signal", "_series_subject", "is_deploy":
        np.testing.assert_equal(getattr(world, name), getattr(copied, name))


def test_tables_stop_growing_though_every_instance_keeps_moving():
    world, rng, sizes = founded(1000), random.Random(1), []
    hosts = list(world.targets["host"])
    for _ in range(8):
        for service in list(world.topology.values()):
            world.apply(Patch(services=[msgspec.structs.replace(service, hosts=tuple(rng.sample(hosts, 3)))]))
        sizes.append(world.catalog.size)
    assert sizes[1] == sizes[-1]


def test_a_patch_leaves_other_targets_with_their_groups():
    world = founded()
    needs = [need for host in world.targets["host"] for need in world.needs_on("host", host)]
    before = [world.deciders(need) for need in needs]
    touched = world.apply(Patch([Host("new", "r0")], [], [Service("s99", "g99", "t0", ("new", "h1"), "v1")]))
    assert [World.unpack(world.pack()).deciders(need) for need in needs] == before
    assert set(touched.targets) == {("host", "new"), ("host", "h1"), ("service", "s99"), ("tenant", "t0")}
    assert world.series_named("error_rate", "s99", "h2", None) == STRAY


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (b'{"hosts": [{"id": "a", "rack": "r"}], "remove": {"hosts": ["a"]}}', "both given and removed"),
        (b'{"tenants": [{"id": "a"}, {"id": "a"}]}', "used twice"),
        (b'{"remove": {"host": ["a"]}}', "unknown field"),
        (b'{"remove": {"hosts": ["h1"]}}', "still has it"),
        (b'{"remove": {"tenants": ["t1"]}}', "still has it"),
    ],
)
def test_a_wrong_patch_names_its_cause(text, cause):
    with pytest.raises(InvalidInput, match=cause):
        founded().apply(parse_patch(text))


def test_a_world_that_is_given_a_catalog_keeps_all_its_numbers():
    first, inventory = founded(600).catalog, msgspec.convert(small_inventory(600), Inventory)
    again = World.of(POLICY, inventory, msgspec.msgpack.decode(encode_stored(first), type=Catalog))
    assert msgspec.structs.replace(again.catalog, version=first.version) == first
