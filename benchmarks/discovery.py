"""Times following a large Kubernetes cluster: a real API server, and five real machines.

    python -m benchmarks.discovery [NODES [DEPLOYMENTS]]

Each Deployment has 100 pods. They are posted already bound, since there is no scheduler and no controller.
The defaults take about five minutes and 6 GB.
"""

import asyncio
import ssl
import statistics
import sys
import tempfile
import time
from pathlib import Path

import aiohttp
import psutil

from tests.cluster import running_cluster
from tests.discovery.scene import follower
from tests.kubelet import workload
from tests.kubernetes import control_plane
from tests.programs import eventually

REPLICAS = 100
NAMESPACES = 50
MOVES_PER_S, MOVING_S = 100, 20


def pod(service, number, node):
    namespace, name = f"team-{service % NAMESPACES}", f"s{service}"
    owner = {
        "apiVersion": "apps/v1",
        "kind": "ReplicaSet",
        "name": f"{name}-5d8f",
        "uid": "1",
        "controller": True,
    }
    spec = workload(namespace, name, "app:v1", REPLICAS)["spec"]["template"]["spec"]
    metadata = {
        "name": f"{name}-5d8f-{number}",
        "labels": {"pod-template-hash": "5d8f"},
        "ownerReferences": [owner],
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


async def fill(plane, nodes, services):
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
                workload(namespace, f"s{s}", "app:v1", REPLICAS),
            )
            yield from (pod(s, n, (s * REPLICAS + n) % nodes) for n in range(REPLICAS))

    async def post(some):
        for path, body in some:
            await call(http, "POST", path, body)

    async with session(plane) as http:
        await post(("api/v1/namespaces", {"metadata": {"name": f"team-{n}"}}) for n in range(NAMESPACES))
        await asyncio.gather(*map(post, [objects()] * 16))


async def move(plane, nodes, services):
    """Returns when each new pod was about to be posted, by its alias."""
    posted, began = {}, time.monotonic()

    async def move_one(count):
        await asyncio.sleep(began + count / MOVES_PER_S - time.monotonic())
        number, service = divmod(count, services)
        path, old = pod(service, number, 0)
        _, new = pod(service, REPLICAS + number, ((service + 1) * REPLICAS + number) % nodes)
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


def measure(plane, cluster, nodes, services):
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
    instances = sum(len(service["hosts"]) for service in cluster.json("GET", "/v1/inventory")["services"])
    print(f"{instances:,} instances, for {cpu_s(following):.1f} CPU s", flush=True)

    before = cpu_s(following), cpu_s(standby)
    time.sleep(10)
    idle = [(cpu_s(one) - was) / 10 for one, was in zip((following, standby), before, strict=True)]
    print(f"at rest: the follower takes {idle[0]:.1%} of a core, and a standby {idle[1]:.1%}", flush=True)

    head, before, began = cluster.status()["head"], cpu_s(following), time.monotonic()
    posted = asyncio.run(move(plane, nodes, services))
    share = (cpu_s(following) - before) / (time.monotonic() - began)
    time.sleep(5)
    seen = {}
    for change in (found := changes(cluster, head)):
        for service in change["patch"].get("services", ()):
            for alias in service["aliases"].keys() & posted.keys():
                seen.setdefault(alias, change["time"] - posted[alias])
    delays = statistics.quantiles(seen.values(), n=100)
    print(f"{len(seen):,} of {len(posted):,} moves logged, in {len(found)} patches, at {share:.0%} of a core")
    print(f"from a pod's POST to the log: median {delays[49]:.2f} s, p99 {delays[98]:.2f} s")
    print(
        "memory: follower {} MB, standby {} MB".format(
            *(p.memory_info().rss >> 20 for p in (following, standby))
        )
    )

    until_logged(
        "a change while the follower is killed", lambda: (cluster.kill(name), plane.create_node("late"))
    )


def main(nodes=5000, services=1000):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "kubernetes").mkdir()
        with control_plane(folder / "kubernetes", with_controllers=False) as plane:
            asyncio.run(fill(plane, nodes, services))
            print(
                f"{nodes:,} nodes and {services * REPLICAS:,} pods; load {psutil.getloadavg()[0]:.0f}",
                flush=True,
            )
            with running_cluster(folder, inventory={"hosts": [], "tenants": [], "services": []}) as cluster:
                measure(plane, cluster, nodes, services)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
