"""Whether memory and snapshots stay flat while every instance is replaced, and the policy is edited.

    python benchmarks/turnover.py [--rounds 20] [--edits 100] [--scale 1] [--listed]

Each round moves every instance to a host that it was not on, and sends one sample for each of its series.
With --listed, services list their instances, and each round gives them new names.
"""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

import msgspec
import psutil

from galewatch.client import Client
from galewatch.gate.history.files import Files
from galewatch.gate.history.snapshot import Sealed
from galewatch_lab.bench.local import LocalCluster
from galewatch_lab.bench.usage import ROLES
from galewatch_lab.fleet.inventory import Fleet

SERVICES_AT_ONCE = 200
SEALED_WITHIN_S = 35


async def replace_instances(client, services, hosts, turn, listed):
    place = {host: number for number, host in enumerate(hosts)}
    for first in range(0, len(services), SERVICES_AT_ONCE):
        some, subjects = [], []
        for one in services[first : first + SERVICES_AT_ONCE]:
            moved = [hosts[(place[host] + 487 * turn) % len(hosts)] for host in one.hosts]
            ids = [f"{one.id}-{turn:03}-{number}" if listed else None for number in range(len(moved))]
            pods = [
                {"id": id_, "host": on, "version": one.version} for id_, on in zip(ids, moved, strict=True)
            ]
            item = {"id": one.id, "group": one.group, "tenant": one.tenant, "version": one.version}
            some.append(item | ({"instances": pods} if listed else {"hosts": moved}))
            subjects += [{"service": one.id, "host": pod["host"], "instance": pod["id"]} for pod in pods]
        await client.patch_inventory({"services": some})
        events = [
            {"ts": time.time(), "signal": signal, "value": 0, **subject}
            for subject in subjects
            for signal in ("error_rate", "latency_ms")
        ]
        body = msgspec.json.Encoder().encode_lines(events)
        await client.request("POST", "/v1/events", body=body, repeatable=True)


async def edit_policy(client, number):
    policy = await client.call("GET", "/v1/policy")
    head, _, rest = policy["text"].partition("fires: {above: 500")
    text = f"{head}fires: {{above: 500.{number:03}{rest[rest.index('}') :]}"
    query = {"replaces": policy["version"]}
    await client.request("PUT", "/v1/policy", query=query, body=text.encode(), repeatable=True, expect_s=30)


async def report(cluster, when):
    await asyncio.sleep(SEALED_WITHIN_S)
    sizes = dict.fromkeys(ROLES, 0)
    for name in cluster.names:
        for process in psutil.Process(cluster.pid(name)).children():
            for role in sizes.keys() & process.cmdline():
                sizes[role] += process.memory_info().rss / len(cluster.names) / 1e6
    newest = max((cluster.folder / "data/n1/seals").glob("snapshot-*.zst"))
    snapshot_mb = sum(map(len, Sealed(newest.name, Files(newest.parents[1]).content).values())) / 1e6
    roles = ", ".join(f"{role} {size:.0f}" for role, size in sizes.items())
    print(
        f"{when}: {sum(sizes.values()):.0f} MB a machine ({roles}), snapshot {snapshot_mb:.1f} MB", flush=True
    )


async def main(rounds, edits, scale, listed):
    inventory = Fleet(scale=scale, seed=1).inventory()
    hosts = [host.id for host in inventory.hosts]
    with tempfile.TemporaryDirectory() as folder:
        async with LocalCluster(Path(folder) / "cluster") as cluster:
            await cluster.init(inventory, actuator=None)
            await cluster.start_all()
            async with Client(cluster.client) as client:
                for turn in range(1, rounds + 1):
                    await replace_instances(client, inventory.services, hosts, turn, listed)
                    if turn in (2, rounds):
                        await report(cluster, f"after {turn} replacements")
                for number in range(1, edits + 1):
                    await edit_policy(client, number)
                    if number in (2, edits):
                        await report(cluster, f"and {number} policy edits")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--edits", type=int, default=100)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--listed", action="store_true")
    asyncio.run(main(**vars(parser.parse_args())))
