"""Kills a release's cluster under load and in mid-action, and starts this source on its folder.

    python -m tests.formats.upgrade DIR --release COMMIT [--scale 1] [--members 3]

The release's own load, mock target and checker run throughout. It prints how long decisions took to resume,
and exits with 1 if a decision changed or the checker finds an action that ran twice or an event
that was lost. It judges the rest by the release's own rules, so those findings need reading.
"""

import argparse
import asyncio
import json
import subprocess
import sys
import time
from pathlib import Path

from galewatch_lab.bench.ports import free_ports
from galewatch_lab.check.record import Fault, write_seen
from tests.cluster import Cluster
from tests.programs import eventually, released

GALEWATCH = sys.executable, "-m", "galewatch"
AFTER_S = 60
MUST_HOLD = {
    "BATCH_KEPT",
    "NOTHING_EXTRA",
    "RUNS_ONCE",
    "ATTEMPTS",
    "ONLY_DECIDED",
    "FENCE_RISES",
    "STATE_IS_TRUE",
}


def upgrade(folder, release, scale, seed, members, before_s):
    record, cluster, fleet = (
        folder / "record",
        Cluster(folder / "cluster"),
        ("--seed", seed, "--scale", scale),
    )
    target = f"127.0.0.1:{free_ports(1)}"
    options = *fleet, "--duration", before_s + AFTER_S
    words = "chaos", record, "--client", cluster.client, "--target", target, *options

    def claimed():
        return [act for act in cluster.json("GET", "/v1/overview")["unfinished"] if act["state"] == "claimed"]

    def new_actions():
        return [
            d for d in cluster.lines(f"/v1/decisions?after={known}") if d["action"] and d["time"] > restarted
        ]

    try:
        with released(release):
            inventory = json.loads(subprocess.check_output([*GALEWATCH, "bench-inventory", *map(str, fleet)]))
            asyncio.run(cluster.init(inventory, f"http://{target}"))
            asyncio.run(cluster.start_all())
            load = subprocess.Popen([*GALEWATCH, *map(str, words)])
        with load:
            time.sleep(before_s)
            under_way = eventually(claimed, "an action under way")
            told, killed = cluster.ask("GET", "/v1/decisions?limit=100000")[1], time.time()
            for name in cluster.names:
                cluster.kill(name)
            known, restarted = told.count(b"\n"), time.time()
            for name in cluster.names[:members]:
                cluster.start(name)
            cluster.wait_ready()
            ready_s, first = time.time() - restarted, eventually(new_actions, "a new action")[0]
            for name in cluster.names[members:]:
                cluster.start(name)
            write_seen(record, "faults", [Fault("upgrade", killed, time.time(), cluster.names)])
            print(f"Killed after {known} decisions, with {len(under_way)} actions claimed.")
            print(f"Ready after {ready_s:.1f} s. First new action after {first['time'] - restarted:.1f} s.")
            if not cluster.ask("GET", "/v1/decisions?limit=100000")[1].startswith(told):
                sys.exit("a decision has changed")
    finally:
        for name in cluster.running:
            cluster.kill(name)
    with released(release):
        verdict = subprocess.run([*GALEWATCH, "check", record, "--json"], capture_output=True, check=False)
    broken = json.loads(verdict.stdout)["broken"]
    print(f"The release's checker counts these as broken: {broken}")
    return not MUST_HOLD.isdisjoint(broken)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, metavar="DIR")
    parser.add_argument(
        "--release",
        required=True,
        help="The commits are in test_beside_a_release.py, and that of 0.4.0 is 74e8a05.",
    )
    parser.add_argument("--members", type=int, choices=(3, 4, 5), default=5, help="How many start again.")
    parser.add_argument("--before", type=float, default=60, help="Seconds of load before the kill.")
    parser.add_argument("--scale", type=float, default=0.1)
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()
    sys.exit(upgrade(given.folder, given.release, given.scale, given.seed, given.members, given.before))
