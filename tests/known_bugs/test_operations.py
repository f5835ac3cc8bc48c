"""Open bugs of restores, keys and identity. Each test asserts what is promised."""

import asyncio
import contextlib
import dataclasses

import msgspec
import pytest

from galewatch.cluster import roster
from galewatch.errors import Unavailable
from tests.cluster import running_cluster
from tests.programs import eventually
from tests.wire.test_identity import ping, serving, sites  # noqa: F401


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("bug 236: a machine that no list in reach names is taken at its word about its address")
@pytest.mark.parametrize("holds_log", [True, False], ids=["a log member", "a worker"])
def test_236_a_copy_of_a_machine_that_a_peer_has_not_heard_of_is_refused(sites, holds_log):  # noqa: F811
    server, real, copy = sites
    real, copy = (
        dataclasses.replace(site, machine=msgspec.structs.replace(site.machine, holds_log=holds_log))
        for site in (real, copy)
    )
    server = dataclasses.replace(
        server, cluster=msgspec.structs.replace(server.cluster, machines=[server.machine])
    )
    roster.write(server, roster.Roster(1, [server.machine]))

    async def is_admitted():
        async with serving(server), serving(real), serving(copy):
            with contextlib.suppress(Unavailable):
                await ping(copy, server)
                return True
        return False

    assert not asyncio.run(is_admitted())


@pytest.mark.xfail(  # Not strict: the revocation may be waiting in the frozen machine's sockets.
    raises=AssertionError, reason="bug 236: a machine that is cut off gives its metrics to a revoked token"
)
def test_236_a_revoked_token_reads_no_metrics_in_a_minority(tmp_path):
    with running_cluster(tmp_path) as cluster:
        token = cluster.json("POST", "/v1/tokens", {"name": "prom", "roles": ["read"]})["token"]
        cluster.json("GET", "/v1/head", token=token, on="n5")
        cluster.freeze("n5")
        cluster.json("POST", "/v1/tokens/revoke", {"name": "prom"})
        for name in "n1", "n2", "n3", "n4":
            cluster.kill(name)
        cluster.resume("n5")
        answered = eventually(lambda: cluster.http("GET", "/metrics", token=token, on="n5")[0], "an answer")
        assert answered != 200
