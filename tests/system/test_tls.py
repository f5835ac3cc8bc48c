"""A cluster with certificates, as `init` makes for addresses that are not loopback."""

import asyncio
import ssl

import msgspec
import pytest

from galewatch.client import Client, Producer
from galewatch.cluster.config import Port, load_cluster
from galewatch.cluster.folder import write_cluster
from tests.cluster import QUICK, Cluster, samples, small_inventory


def test_clients_use_https_and_machines_demand_a_certificate(tmp_path):
    async def run():
        async with Cluster(tmp_path / "cluster") as cluster:
            await cluster.init(small_inventory(), None, QUICK)
            settings = msgspec.structs.replace(load_cluster(cluster.folder), tls=True)
            write_cluster(cluster.folder, settings)
            await cluster.start_all()
            assert cluster.access["urls"]["n1"].startswith("https://")
            async with Client(cluster.client) as client:
                await Producer(client).send(samples("hw_errors", 50, host="h5"))
                assert (await anext(client.follow()))["outcome"] == "act"

            anonymous = ssl.create_default_context(cafile=cluster.folder / "ca.pem")
            with pytest.raises((ssl.SSLError, ConnectionError, asyncio.IncompleteReadError)):
                port = settings.machines[0].port + Port.LOG
                reader, _ = await asyncio.open_connection("127.0.0.1", port, ssl=anonymous)
                await asyncio.wait_for(reader.readexactly(1), 30)

    asyncio.run(run())
