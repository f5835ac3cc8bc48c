"""A fleet that changes, through a real cluster's gateways."""

import asyncio

import pytest

from galewatch.client import Client
from tests.cluster import running_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("changes")) as running:
        yield running


def with_client(cluster, use):
    async def run():
        async with Client(cluster.client) as client:
            return await use(client)

    return asyncio.run(run())


def hosts(cluster, **options):
    return {host["id"] for host in cluster.json("GET", "/v1/inventory", **options)["hosts"]}


def adding(*names):
    return {"hosts": [{"id": name, "rack": "new"} for name in names]}


def test_a_patch_takes_effect_at_its_position_on_every_machine(cluster):
    position = with_client(cluster, lambda client: client.patch_inventory(adding("joined")))
    (entry,) = cluster.lines(f"/v1/log?from={position}&limit=1")
    assert (entry["type"], entry["patch"]["hosts"]) == ("change", adding("joined")["hosts"])
    assert all("joined" in hosts(cluster, on=name) for name in cluster.running)
