"""Listed instances under random patches, against plain dictionaries. And aliases, numbering and upgrades."""

import random
from collections import Counter

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from galewatch.errors import Refusal
from galewatch.policy import slots
from galewatch.policy.inventory import (
    Host,
    Instance,
    Inventory,
    Patch,
    Removed,
    Rollout,
    Service,
    Tenant,
    Update,
    hosts_of,
    parse_inventory,
)
from galewatch.policy.parse import default_policy_text, load_yaml, parse_policy
from galewatch.policy.partitions import PARTITIONS, partition_of
from galewatch.policy.topology import Count
from galewatch.policy.world import World
from galewatch_compat.from_0_5.world import world_from_0_5_0
from galewatch_compat.release_0_5_0.policy import inventory as old_schema
from galewatch_compat.release_0_5_0.policy import world as old
from tests.cluster import small_inventory

POLICY = parse_policy(default_policy_text())
HOSTS = [f"h{number}" for number in range(4)]
IDS = [f"p{number}" for number in range(6)]
SERVICES = ["a", "b", "c"]


def bare_world():
    return World.of(POLICY, Inventory([Host(host, "r") for host in HOSTS], [Tenant("t")], []))


def listing(name, *instances, **fields):
    return Service(name, "g", "t", hosts_of(instances), "v1", instances=instances, **fields)


class Fleet:
    """Makes patches that are always right, and knows the services that they leave."""

    def __init__(self, seed):
        self.rng, self.services = random.Random(seed), {}

    def instances(self, most):
        rng = self.rng
        ids = rng.sample(IDS, rng.randint(0, most))
        return tuple(
            Instance(i, rng.choice(HOSTS), rng.choice([None, "v1", "v2"]), rng.random() < 0.7) for i in ids
        )

    def patch(self):
        rng, given, updates, removed = self.rng, [], [], []
        for name in rng.sample(SERVICES, rng.randint(1, 2)):
            old, how = self.services.pop(name, None), rng.random()
            if how < 0.1:
                removed.append(name)
            elif how < 0.3:
                hosts = tuple(rng.sample(HOSTS, rng.randint(0, 3)))
                given.append(Service(name, "g", "t", hosts, "v1", gone=hosts[: rng.randrange(2)]))
            elif how < 0.6 or not old or old.instances is None:
                given.append(listing(name, *self.instances(5), protected=rng.random() < 0.3))
            else:
                updates.append(self._update(old))
        self.services |= {service.id: service for service in given}
        return Patch(services=given, remove=Removed(services=removed), updates=updates)

    def _update(self, old):
        put, rollout = self.instances(2), self.rng.choice([None, Rollout(5.0)])
        remove = tuple(sorted({self.rng.choice(IDS)} - {one.id for one in put}))
        now = {one.id: one for one in old.instances if one.id not in remove}
        for one in put:
            if one.id in now and now[one.id].host != one.host:
                del now[one.id]
            now[one.id] = one
        instances = tuple(now.values())
        self.services[old.id] = replace(old, hosts=hosts_of(instances), instances=instances, rollout=rollout)
        return Update(old.id, put, remove, rollout=rollout)

    def running(self):
        """Each instance's version and readiness, by its names."""
        found = {}
        for name, one in self.services.items():
            if one.instances is None:
                found |= {(name, host, None, None): (None, host not in one.gone) for host in one.hosts}
            else:
                found |= {(name, i.host, None, i.id): (i.version, i.ready) for i in one.instances}
        return found


def census(running, service):
    its = [state for names, state in running.items() if names[0] == service]
    return {
        version: Count(n, its.count((version, True))) for version, n in Counter(v for v, _ in its).items()
    }


@pytest.mark.parametrize("seed", range(4))
def test_random_patches_keep_counts_right_and_say_what_they_changed(seed, monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 6))
    fleet, world, twin = Fleet(seed), bare_world(), bare_world()
    topology, catalog = world.topology, world.catalog

    def named(instances):
        return {catalog.subject_names("instance", slot) for slot in instances}

    for time in range(300):
        before, patch, now = fleet.running(), fleet.patch(), fleet.running()
        touched, stayed = world.apply(patch, time), before.keys() & now.keys()
        assert dict(topology) == fleet.services
        assert (named(touched.left["instance"]), named(touched.joined["instance"])) == (
            before.keys() - stayed,
            now.keys() - stayed,
        )
        assert named(touched.readiness) == {one for one in stayed if before[one][1] != now[one][1]}
        assert named(touched.reversioned) == {one for one in stayed if before[one][0] != now[one][0]}
        for slot in touched.left["instance"]:
            assert topology.instance_version(slot) == before[catalog.subject_names("instance", slot)][0]
        twin.apply(patch, time)
        twin = World.unpack(twin.pack())
        assert twin.pack() == world.pack()
        for its in topology, twin.topology:
            for service, slot in its.targets["service"].items():
                assert its.census(slot) == census(now, service)
                assert touched.old_census.get(slot, its.census(slot)) == census(before, service)
                serving = {host for (s, host, *_), (_, ready) in now.items() if s == service and ready}
                assert its.serving_hosts[slot] == len(serving)


def test_what_is_read_back_can_be_put_back():
    world, pod = bare_world(), Instance("p", "h1", "v2", False, ("10.0.0.1:80",))
    fields = {"protected": True, "rollout": Rollout(7.0), "templates": {"v1": "x"}, "version_by_label": True}
    services = [listing("a", pod, **fields), listing("b")]
    world.apply(Patch([Host("h0", "r", ready=False, protected=True)], [Tenant("t", True, True)], services))
    text = msgspec.json.encode(inventory := world.topology.inventory())
    assert [service["hosts"] for service in msgspec.json.decode(text)["services"]] == [["h1"], []]
    assert inventory.services == services
    assert (inventory.hosts[0], inventory.tenants) == (
        Host("h0", "r", (), False, True),
        [Tenant("t", True, True)],
    )
    assert Patch.between(inventory, parse_inventory(text)) == Patch()


def test_an_update_may_move_an_instance_off_a_host_that_the_same_patch_removes():
    world, without_h0 = bare_world(), Removed(hosts=["h0"])
    world.apply(Patch(services=[listing("a", Instance("p", "h0"), Instance("q", "h0"), aliases={"x": "h0"})]))
    with pytest.raises(Refusal, match="'a' still has it"):
        world.apply(Patch(remove=without_h0, updates=[Update("a", remove=("p",))]))
    world.apply(Patch(remove=without_h0, updates=[Update("a", (Instance("q", "h1"),), ("p",))]))
    assert world.topology["a"] == listing("a", Instance("q", "h1"))
    with pytest.raises(Refusal, match="'b' cannot be updated"):
        world.apply(Patch(updates=[Update("b", remove=("p",))]))


def test_a_partition_goes_by_sort_and_name_alone():
    """Seals are stored by partition, so these numbers may never change."""
    assert [partition_of(of, "a") for of in ("host", "tenant", "service")] == [4, 29, 6]
    assert {partition_of("host", f"h{number}") for number in range(1000)} == set(range(PARTITIONS))


def test_an_alias_changes_hands_only_if_its_owner_is_in_the_patch():
    world, taking = bare_world(), Host("h1", "r", ("10.0.0.5",))
    world.apply(Patch([Host("h0", "r", ("10.0.0.5", "zero"))]))
    with pytest.raises(Refusal, match="both the hosts 'h0' and 'h1'"):
        world.vet(Patch([taking]))
    world.vet(Patch([taking], remove=Removed(hosts=["h0"])))
    world.vet(Patch([taking, Host("h0", "r")]))

    touched = world.apply(Patch([taking]))  # As when an earlier release has acknowledged it.
    assert set(touched.realiased) == {("host", "h0"), ("host", "h1")}
    assert list(map(world.topology.host_aliases, ("h0", "h1"))) == [("zero",), ("10.0.0.5",)]


def test_an_instances_address_goes_to_whichever_claimed_it_last():
    world, address = bare_world(), ("10.1.0.7:80",)
    for name in "ab":
        world.vet(patch := Patch(services=[listing(name, Instance(f"{name}-1", "h0", aliases=address))]))
        world.apply(patch)
    assert world.topology.service_aliases("a") == {"a-1": "h0"}
    assert world.topology.instance_aliases("b") == {"b-1": "b-1", "10.1.0.7:80": "b-1"}


def test_a_world_with_another_allocator_follows_a_recorded_numbering(monkeypatch):
    fleet, first, second, epochs = Fleet(1), bare_world(), bare_world(), 0
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 6))
    for _ in range(200):
        touched = first.apply(patch := fleet.patch())
        numbering = msgspec.msgpack.decode(msgspec.msgpack.encode(touched.numbering), type=slots.Numbering)
        with monkeypatch.context() as other:
            other.setattr(slots.SlotAllocator, "plan", None)
            for blank in second.topology.slots._blank.values():
                blank.reverse()
            second.apply(patch, numbering=numbering)
        assert second.pack() == first.pack()
        epochs += touched.closed is not None
    assert epochs > 1


def test_a_world_of_0_5_0_keeps_its_meaning_and_gives_a_doubled_alias_to_its_last_claimant():
    given = small_inventory()
    given["services"][0] |= {"gone": ["h1"], "aliases": {"pod": "h0"}}
    given["hosts"][9]["aliases"] = ["10.0.0.5", "nine"]
    policy = msgspec.to_builtins(POLICY)
    del policy["follow_exporters"], policy["labels"]["device"]
    written = load_yaml(default_policy_text().replace(b"per: site", b"per: fleet"))
    policy |= {section: written[section] for section in ("signals", "conditions", "actions", "rules")}
    was = old.World.of(msgspec.convert(policy, old.Policy), msgspec.convert(given, old_schema.Inventory))
    was.apply(old_schema.Patch([old_schema.Host("h3", "r0", ("10.0.0.5",))]))

    world = World.unpack(world_from_0_5_0(was.pack()))
    given["hosts"][9]["aliases"], given["hosts"][3]["aliases"] = ["nine"], ["10.0.0.5"]
    assert world.topology.inventory() == msgspec.convert(given, Inventory)
    assert np.array_equal(world.present, was.present)
    assert world.topology.census(world.targets["service"]["s0"]) == {None: Count(3, 2)}
    assert World.unpack(world.pack()).pack() == world.pack()
