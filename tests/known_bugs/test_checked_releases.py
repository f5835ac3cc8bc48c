"""Bug 5623: the client reads the controls before it sends a plain release, and so needs a gate."""

import asyncio
import contextlib

from galewatch.client import Client
from galewatch.errors import Unavailable
from tests.cluster import running_cluster
from tests.known_bugs.staging import with_control


@with_control("placed_by", "admin", None, "5623: a release of one's own hold waits for a gate")
def test_5623_a_release_of_ones_own_hold_is_logged_while_no_gate_answers(tmp_path, placed_by):
    async def release():
        async with Client(cluster.client, patience_s=6) as client:
            with contextlib.suppress(Unavailable):
                await client.release("h5", placed_by=placed_by)

    with running_cluster(tmp_path) as cluster:
        cluster.json("POST", "/v1/hold", {"target": "h5"})
        with cluster.paused("gate", *cluster.running):
            asyncio.run(release())
        assert not cluster.json("GET", "/v1/controls")["holds"]
