"""On fifteen real machines, where a zone's two workers each run some groups, and share their summaries."""

import asyncio
import random
import time

from galewatch.cluster.config import PORTS_PER_MACHINE
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch_lab.bench.ports import free_ports
from tests.cluster import QUICK, Cluster, webhook

MACHINES = 15
USERS = [f"user{number}" for number in range(12)]
NAMES = ["db", *USERS, *(f"other{number}" for number in range(40))]


def inventory():
    """Every service has a group and two hosts to itself."""
    services = [
        Service(name, f"g-{name}", "t", (f"{name}-a", f"{name}-b"), "v1", ("db",) * (name in USERS))
        for name in NAMES
    ]
    return Inventory([Host(host, host) for one in services for host in one.hosts], [Tenant("t")], services)


def report(cluster, draw, failing=()):
    events = [
        {"ts": time.time(), "signal": "error_rate", "service": name, "host": f"{name}-{side}", "value": value}
        for name in NAMES
        for side in "ab"
        for value in [0.5 if name in failing else draw.uniform(0.001, 0.003)]
    ]
    cluster.send(events)
    time.sleep(0.05)


def test_an_outage_in_other_workers_groups_excuses_a_deploy_until_it_is_over(tmp_path):
    cluster, draw, port = (
        Cluster(tmp_path / "cluster"),
        random.Random(1),
        free_ports(MACHINES * PORTS_PER_MACHINE),
    )
    cluster.names = [f"n{number + 1}" for number in range(MACHINES)]
    nodes = [
        word
        for number, name in enumerate(cluster.names)
        for word in ("--node", f"{name}=127.0.0.1:{port + number * PORTS_PER_MACHINE}")
    ]

    def until(failing, has_happened):
        for _ in range(600):
            report(cluster, draw, failing)
            if has_happened(decisions := cluster.decisions()):
                return decisions
        raise AssertionError(decisions)

    with webhook() as target:
        try:
            asyncio.run(cluster.init(inventory(), target.url, QUICK, nodes))
            asyncio.run(cluster.start_all())
            for _ in range(40):
                report(cluster, draw)
            deployed = USERS[:4]
            cluster.send(
                [{"ts": time.time(), "signal": "deploy", "service": one, "text": "v2"} for one in deployed]
            )
            decisions = until(["db", *USERS], lambda found: len({one["subject"] for one in found}) == 4)
            assert {(one["outcome"], one["cause"]["name"]) for one in decisions} == {("no_action", "db")}
            decisions = until(["user0"], lambda found: any(one["outcome"] == "act" for one in found))
            assert [one["subject"] for one in decisions if one["outcome"] == "act"] == ["user0"]
            for replicas in (cluster.status(name)["replicas"] for name in cluster.names[5:]):
                assert (
                    0 < replicas["groups"] < len(NAMES)
                    and replicas["divergence"] <= replicas["divergence_max"]
                )
        finally:
            for name in cluster.running:
                cluster.kill(name)
