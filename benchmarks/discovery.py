"""Times following a large Kubernetes cluster: a real API server, and five real machines.

    python -m benchmarks.discovery [--nodes N] [--services N] [--replicas N] [--beside PROGRAM]

Each service is a Deployment with ten ReplicaSets. Pods are posted already bound, since there is no scheduler
and no controller. The defaults take about five minutes and 6 GB.
"""

import argparse
import asyncio
import json
import re
import ssl
import statistics
import tempfile
import time
from pathlib import Path

import aiohttp
import psutil

from tests.cluster import Cluster
from tests.discovery.scene import follower
from tests.kubelet import workload
from tests.kubernetes import control_plane
from tests.programs import eventually

NAMESPACES = 50
REVISIONS = 10
MOVES_PER_S, MOVING_S = 100, 20


def owned_by(kind, name):
    return [{"apiVersion": "apps/v1", "kind": kind, "name": name, "uid": "1", "controller": True}]


def pod(service, number, node):
    namespace, name = f"team-{service % NAMESPACES}", f"s{service}"
    spec = workload(namespace, name, "app:v1", 1)["spec"]["template"]["spec"]
    metadata = {
        "name": f"{name}-r1-{number}",
        "labels": {"pod-template-hash": "r1"},
        "ownerReferences": owned_by("ReplicaSet", f"{name}-r1"),
    }
    return f"api/v1/namespaces/{namespace}/pods", {
        "metadata": metadata,
        "spec": {**spec, "nodeName": f"n{node}"},
    }


def session(plane):
    tls = ssl.create_default_context(cafile=plane.folder / "certs/apiserver.crt")
    return aiohttp.ClientSession(
        f"https://127.0.0.1:{plane.port}/",
        connector=aiohttp.TCPConnector(ssl=tls),
        headers={"Authorization": f"Bearer {plane.admin_token}"},
        raise_for_status=True,
    )


async def call(http, method, path, body=None):
    async with http.request(method, path, json=body) as answer:
        await answer.read()


async def fill(plane, size):
    nodes, services, replicas = size.nodes, size.services, size.replicas

    def objects():
        for n in range(nodes):
            yield (
                "api/v1/nodes",
                {"metadata": {"name": f"n{n}", "labels": {"galewatch.io/rack": f"r{n // 40}"}}},
            )
        for s in range(services):
            namespace = f"team-{s % NAMESPACES}"
            yield (
                f"apis/apps/v1/namespaces/{namespace}/deployments",
                workload(namespace, f"s{s}", "app:v1", replicas),
            )
            for n in range(1, REVISIONS + 1):
                revision = workload(namespace, f"s{s}-r{n}", f"app:v{n}", 0, "ReplicaSet")
                revision["metadata"]["ownerReferences"] = owned_by("Deployment", f"s{s}")
                revision["spec"]["selector"]["matchLabels"]["app"] = f"s{s}"
                revision["spec"]["template"]["metadata"]["labels"]["app"] = f"s{s}"
                yield f"apis/apps/v1/namespaces/{namespace}/replicasets", revision
            yield from (pod(s, n, (s * replicas + n) % nodes) for n in range(replicas))

    async def post(some):
        for path, body in some:
            await call(http, "POST", path, body)

    async with session(plane) as http:
        await post(("api/v1/namespaces", {"metadata": {"name": f"team-{n}"}}) for n in range(NAMESPACES))
        await asyncio.gather(*map(post, [objects()] * 16))


async def move(plane, size, turn):
    """Returns when each new pod was about to be posted, by its name."""
    posted, began = {}, time.monotonic()

    async def move_one(count):
        await asyncio.sleep(began + count / MOVES_PER_S - time.monotonic())
        number, service = divmod(turn * MOVES_PER_S * MOVING_S + count, size.services)
        path, old = pod(service, number, 0)
        _, new = pod(
            service, size.replicas + number, ((service + 1) * size.replicas + number + 1) % size.nodes
        )
        await call(http, "DELETE", f"{path}/{old['metadata']['name']}")
        posted[f"team-{service % NAMESPACES}/{new['metadata']['name']}"] = time.time()
        await call(http, "POST", path, new)

    async with session(plane) as http:
        await asyncio.gather(*map(move_one, range(MOVES_PER_S * MOVING_S)))
    return posted


def changes(cluster, after):
    return [e for e in cluster.lines(f"/v1/log?from={after + 1}&limit=100000") if e["type"] == "change"]


def cpu_s(process):
    return sum(process.cpu_times()[:2])


def measure(plane, cluster, size, turn):
    def process(name):
        return psutil.Process(cluster.process(name, "discovery"))

    def until_logged(what, step):
        head, began = cluster.status()["head"], time.time()
        step()
        first = eventually(lambda: changes(cluster, head), what, 600)[0]
        print(f"{what}: {first['time'] - began:.1f} s", flush=True)

    setting = {"name": "inventory", "value": plane.actuator_url}
    until_logged("first inventory", lambda: cluster.json("POST", "/v1/settings", setting))
    time.sleep(5)
    name = follower(cluster)
    following, standby = process(name), process(next(other for other in cluster.running if other != name))
    print(f"the follower's CPU so far: {cpu_s(following):.1f} s", flush=True)

    before = cpu_s(following), cpu_s(standby)
    time.sleep(10)
    idle = [(cpu_s(one) - was) / 10 for one, was in zip((following, standby), before, strict=True)]
    print(f"at rest: the follower takes {idle[0]:.1%} of a core, and a standby {idle[1]:.1%}", flush=True)

    gate = psutil.Process(cluster.process(name, "gate"))
    head, before, began = cluster.status()["head"], (cpu_s(following), cpu_s(gate)), time.monotonic()
    posted = asyncio.run(move(plane, size, turn))
    took_s = time.monotonic() - began
    shares = [(cpu_s(one) - was) / took_s for one, was in zip((following, gate), before, strict=True)]
    time.sleep(5)
    seen = {}
    for change in (found := changes(cluster, head)):
        for new in posted.keys() & set(re.findall(r"team-[-/\w]+", json.dumps(change["patch"]))):
            seen.setdefault(new, change["time"] - posted[new])
    delays = statistics.quantiles(seen.values(), n=100)
    print(f"{len(seen):,} of {len(posted):,} moves logged, in {len(found)} patches")
    print(f"a patch has {statistics.mean(len(json.dumps(one['patch'])) for one in found):,.0f} bytes of JSON")
    print("meanwhile the follower takes {:.0%} of a core, and a gate {:.0%}".format(*shares))
    print(f"from a pod's POST to the log: median {delays[49]:.2f} s, p99 {delays[98]:.2f} s")
    print(
        "memory: follower {} MB, standby {} MB".format(
            *(p.memory_info().rss >> 20 for p in (following, standby))
        )
    )

    until_logged(
        "a change while the follower is killed",
        lambda: (cluster.kill(name), plane.create_node(f"late-{turn}")),
    )


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--nodes", type=int, default=5000)
    parser.add_argument("--services", type=int, default=1000)
    parser.add_argument("--replicas", type=int, default=100)
    parser.add_argument("--beside", type=Path, help="another build's `galewatch`, to time first")
    size = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, control_plane(Path(name), with_controllers=False) as plane:
        asyncio.run(fill(plane, size))
        for turn, program in enumerate([size.beside, None] if size.beside else [None]):
            load = psutil.getloadavg()[0]
            print(f"\n{program or 'This build'}: {size.services * size.replicas:,} pods; load {load:.0f}")
            cluster = Cluster(Path(name) / f"turn-{turn}/cluster", program)
            try:
                asyncio.run(cluster.init({"hosts": [], "tenants": [], "services": []}, None))
                asyncio.run(cluster.start_all())
                measure(plane, cluster, size, turn)
            finally:
                for machine in cluster.running:
                    cluster.kill(machine)


if __name__ == "__main__":
    main()
