"""A storm with a leader that is slow, to compare with one that is dead. It needs root, `ip` and `tc`.

    unshare -n python benchmarks/slow_leader.py dead|starved|MBIT SEED [BENCH OPTION...]

The fault begins 12 s before the storm, and lasts. A starved machine runs for 25 ms in every 250.
"""

import asyncio
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Any
from unittest import mock

from galewatch.cli.main import main
from galewatch.lab.bench import run
from galewatch.lab.bench.local import LocalCluster
from galewatch.lab.bench.scenarios import Plan, kill_for_good

AHEAD_S, QUEUE_S = 12, 0.1
ADDRESSES = {f"n{number}": f"127.0.0.1{number}" for number in range(1, 6)}


class Apart(LocalCluster):
    """Each machine has an address of its own, by which its traffic is shaped."""

    async def init(self, *arguments: Any) -> None:
        nodes = [word for name, host in ADDRESSES.items() for word in ("--node", f"{name}={host}:7100")]
        await super().init(*arguments[:-1], [*arguments[-1], *nodes])


def narrow(address: str, mbit: int) -> None:
    match = "filter add dev lo parent 1: protocol ip prio"
    lines = [
        "qdisc add dev lo root handle 1: htb default 0",
        f"{match} 1 u32 match ip src {address} match ip dst {address} flowid 1:0",
    ]
    for number, side in (1, "src"), (2, "dst"):
        shape = f"rate {mbit}mbit burst {mbit * 1000} cburst {mbit * 1000} quantum 1500"
        lines += [
            f"class add dev lo parent 1: classid 1:{number} htb {shape}",
            f"qdisc add dev lo parent 1:{number} bfifo limit {int(mbit * 1e6 / 8 * QUEUE_S)}",
            f"{match} {number + 1} u32 match ip {side} {address} flowid 1:{number}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


async def strike(plan: Plan, cluster: LocalCluster, record: Path, start: float) -> None:
    await asyncio.sleep(start + plan.workload.bursts[0].start_s - AHEAD_S - time.time())
    leader, end = await cluster.leader(), start + plan.workload.end_s
    if fault == "dead":
        kill_for_good(cluster, record, leader)
    elif fault == "starved":
        while time.time() < end:
            cluster.freeze(leader)
            await asyncio.sleep(0.225)
            cluster.resume(leader)
            await asyncio.sleep(0.025)
    else:
        narrow(ADDRESSES[leader], int(fault))
        await asyncio.sleep(end - time.time())
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)


if __name__ == "__main__":
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        sys.exit("This shapes the loopback, so run it under `unshare -n`.")
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_size", "3000"], check=True)
    fault, seed, *options = sys.argv[1:]
    sys.argv[1:] = ["bench", "storm", "--duration", "60", "--seed", seed, *options]
    with mock.patch.multiple(run, LocalCluster=Apart, inject_faults=strike):
        main()
