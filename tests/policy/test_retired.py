"""Retired slots: finding them by name, and what they were called once they are freed."""

from galewatch.policy.inventory import Host, Instance, Patch, Removed, Service, Tenant
from galewatch.policy.slots import Numbering
from galewatch.policy.world import World
from tests.policy.test_topology import POLICY


def test_a_freed_instance_keeps_its_names_after_its_service_s_and_host_s_slots_are_reused():
    def fleet(name):
        service = Service(name, "g", "t", version="v", instances=(Instance(f"{name}-pod", f"{name}-host"),))
        return Patch([Host(f"{name}-host", "r")], [Tenant("t")], [service])

    world = World.empty().with_policy(POLICY)
    world.apply(fleet("old"))
    version = world.catalog.version
    world.apply(Patch(remove=Removed(hosts=["old-host"], services=["old"])))
    world.apply(Patch(), numbering=Numbering({"instance": [0]}))
    world.apply(fleet("new"), numbering=Numbering({"host": [0], "service": [0]}))
    assert world.catalog.subject_names("instance", 0) == ("new", "new-host", None, "new-pod")
    assert world.topology.former.of("instance", 0, version) == ("old", "old-host", None, "old-pod")
