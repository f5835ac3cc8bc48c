"""Upgrades a cluster from a release to this source, a machine at a time, under load and the checker.

    python -m tests.formats.upgrade DIR --release c5fe87a [--order n6 n7 n1 ...]

Five log members and two other machines start on the release. At the end a new policy switches the gate's
rules. Exits with 1 if a promise was broken.
"""

import argparse
import asyncio
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from unittest import mock

from galewatch.lab.bench.local import LocalCluster
from galewatch.lab.bench.ports import free_ports
from galewatch.lab.check.record import Fault, write_seen
from galewatch.lab.fleet.inventory import Fleet
from galewatch.policy.parse import default_policy_text

NAMES = [f"n{number}" for number in range(1, 8)]
MIXED_S = 12
"""How long each mix of versions runs."""
GALEWATCH = sys.executable, "-m", "galewatch"


def check_out(release, folder):
    folder.mkdir(parents=True)
    source = subprocess.check_output(["git", "archive", release])
    subprocess.run(["tar", "-x", "-C", folder], input=source, check=True)
    installed = folder.resolve() / "installed"
    pip = sys.executable, "-m", "pip", "install", "-q", "--no-deps"
    subprocess.run([*pip, "--target", installed, folder.resolve()], check=True)
    return mock.patch.dict(os.environ, PYTHONPATH=str(installed))


async def upgrade(folder, release, order, scale, seed):
    released, record, port = check_out(release, folder / "release"), folder / "record", free_ports(160)
    target = f"127.0.0.1:{port + 140}"
    nodes = [f"{name}=127.0.0.1:{port + 20 * n}" for n, name in enumerate(NAMES)]
    async with LocalCluster(folder / "cluster") as cluster:
        cluster.names = NAMES
        with released:
            extra = [word for node in nodes for word in ("--node", node)]
            await cluster.init(Fleet(scale, seed).inventory(), f"http://{target}", extra=extra)
            await cluster.start_all()
        options = "--seed", seed, "--scale", scale, "--duration", (len(order) + 2) * (MIXED_S + 5)
        words = "chaos", record, "--client", cluster.client, "--target", target, *options
        with subprocess.Popen([*GALEWATCH, *map(str, words)]) as load:
            try:
                for name in order:
                    await asyncio.sleep(MIXED_S)
                    leader, start = await cluster.leader(), time.time()
                    os.kill(cluster.pid(name), signal.SIGTERM)
                    os.waitid(os.P_PID, cluster.pid(name), os.WEXITED | os.WNOWAIT)
                    cluster.kill(name)
                    cluster.start(name)
                    write_seen(record, "faults", [Fault("upgrade", start, time.time(), [name])])
                    await cluster.ready(60)
                    print(f"{name} was ready after {time.time() - start:.1f} s; {leader} had led", flush=True)
                policy = folder / "policy.yaml"
                policy.write_bytes(default_policy_text())
                words = "policy", "apply", policy, "--yes", "-c", cluster.folder
                subprocess.run([*GALEWATCH, *words], check=True)
                if load.poll() is not None or load.wait():
                    sys.exit("the load failed, or ended before the upgrade did")
            finally:
                load.terminate()
    return subprocess.call([*GALEWATCH, "check", record])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, metavar="DIR")
    parser.add_argument("--release", required=True, help="A commit.")
    parser.add_argument("--order", nargs=len(NAMES), choices=NAMES, default=NAMES, metavar="NAME")
    parser.add_argument("--scale", type=float, default=0.1)
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()
    sys.exit(asyncio.run(upgrade(given.folder, given.release, given.order, given.scale, given.seed)))
