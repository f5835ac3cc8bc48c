"""A host that Prometheus renames or drops is not taken for dead, and keeps its hold."""

import random

import pytest

from galewatch.discovery.guard import LossGuard
from galewatch.discovery.table import InventoryTable
from galewatch.gate import records
from galewatch.policy.inventory import Host, Inventory
from tests.runbooks.site import HOSTS, SERVICES, Site

HEARTBEATS = """
signals: {beat: {of: host}}
conditions: {down: {signal: beat, silent_for_s: 20}}
actions: {power_cycle: {target: host, when: [{condition: down, is: firing}]}}
rules: {storm: {type: brake, actions: [power_cycle], condition: down, min_healthy: 0.2}}
"""


def listing(hosts):
    found = InventoryTable(Inventory(list(hosts), [], []))
    found.is_inferred = True
    return found


@pytest.mark.parametrize("seed", range(8))
def test_only_a_host_that_is_still_listed_is_acted_on_for_its_silence(seed):
    rng, site, logged = random.Random(seed), Site(HEARTBEATS), listing(HOSTS)
    idle = [host for host in HOSTS if host.id not in SERVICES[0].hosts]
    dead, fates = SERVICES[0].hosts[0], {host.id: rng.choice(["named", "named", "dropped"]) for host in idle}
    named = [Host(f"web-{name}", "r1", (name,)) for name, fate in fates.items() if fate == "named"]
    found = listing([*named, *(host for host in HOSTS if host not in idle)])
    site.report("beat", 10, **dict.fromkeys(logged.hosts, 1))
    admitted = LossGuard().admit(found, logged, (), 0)
    site.order(records.Change(records.pack_patch(logged.patch_to(admitted))))
    site.report("beat", 90, **dict.fromkeys(found.hosts.keys() - {dead}, 1))
    dropped = {name for name, fate in fates.items() if fate == "dropped"}
    assert admitted.hosts.keys() == found.hosts.keys() | dropped
    assert list(site.acted()) == [f"power_cycle {dead}"]
    assert any("no longer lists" in page.summary for page in site.pages) == bool(dropped)


@pytest.mark.parametrize("old", [Host("10.0.0.5", "r"), Host("web", "r", ("10.0.0.5",))])
def test_a_held_host_keeps_its_id_until_it_is_released(old):
    guard, found = LossGuard(), listing([Host("web.example.com", "r", ("10.0.0.5",)), *HOSTS])
    logged = listing([old, *HOSTS])
    for now in 0, 5, 700:
        logged = guard.admit(found, logged, {("host", old.id)}, now)
        assert "web.example.com" in logged.hosts[old.id].aliases and "web.example.com" not in logged.hosts
    assert "web.example.com" in guard.admit(found, logged, (), 705).hosts
