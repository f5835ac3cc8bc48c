"""A gateway's work on the whole fleet gives the same answers on a thread and in a process of its own."""

import asyncio
import sys

import msgspec
import pytest

from galewatch.errors import InvalidInput, Refusal, Unavailable
from galewatch.gate.records import Configure, pack_patch, unpack_patch
from galewatch.gateway.api.replacement import Replacement
from galewatch.gateway.backend import fleet_jobs
from galewatch.policy.inventory import Inventory, Patch, Removed
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World
from tests.cluster import small_inventory

INVENTORY = msgspec.convert(small_inventory(), Inventory)
WORLD = World.of(parse_policy(default_policy_text()), INVENTORY).pack()


def run(job, *arguments):
    return asyncio.run(fleet_jobs.run(job, WORLD, *arguments))


@pytest.mark.parametrize("is_large", [False, True])
def test_results_and_refusals_come_back(monkeypatch, is_large):
    if is_large:
        monkeypatch.setattr(fleet_jobs, "THREAD_WORLD_BYTES_MAX", 0)
        monkeypatch.delattr(World, "unpack")  # This process must not do the work.
    listed = msgspec.json.decode(run(fleet_jobs.list_inventory))
    listed["services"][0]["version"] = "new"
    found = run(fleet_jobs.compare, Configure(0, "c"), msgspec.json.encode(listed))
    difference = unpack_patch(found.difference)
    assert [one.version for one in difference.services] == ["new"]
    assert Replacement(found.wanted, difference, None).patch() == difference
    with pytest.raises(InvalidInput, match="inventory"):
        run(fleet_jobs.compare, Configure(0, "c"), b"[")
    in_use = Patch(remove=Removed(tenants=[INVENTORY.services[0].tenant]))
    with pytest.raises(Refusal) as raised:
        run(fleet_jobs.try_edit, Configure(0, "c", patch=pack_patch(in_use)))
    assert raised.value.code == "conflict"


def test_a_process_that_dies_leaves_the_caller_to_try_again(monkeypatch):
    monkeypatch.setattr(fleet_jobs, "THREAD_WORLD_BYTES_MAX", 0)
    with pytest.raises(Unavailable, match="status 1"):
        run(sys.exit)
