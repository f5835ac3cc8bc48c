"""Does the disk stay level under `retention_s`, with load and faults, on real clocks?

    python -m experiments.retention_soak FOLDER [--archive]

The log first fills for a little over the retention. It exits with 1 unless, in the time after that, the data
stayed level, no machine reported lost or damaged entries, and no batch went early or stayed. Each victim
must become ready again, and the last fault is a wipe.
"""

import argparse
import itertools
import json
import os
import random
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from tests.cluster import running_cluster, small_inventory, webhook
from tests.system.repairs import drain, succeeds

RETENTION_S, HOSTS = 3600, 2000
GROWTH_MAX = 1.15
LATE_S = 900
"""A segment goes only once its last entry is old enough, and steady time leaves out elections."""
FALSE_ALARMS = {"history_lost", "too_few_copies", "archive_failing"}


def send_load(cluster, rate, is_over, sent):
    for seq in itertools.count(1):
        began = time.time()
        events = [
            {"ts": began, "signal": "hw_errors", "host": f"h{host}", "value": random.random()}
            for host in range(100, HOSTS)
        ]
        while (
            answer := cluster.http(
                "POST",
                f"/v1/events?producer=soak&seq={seq}",
                events,
                on=random.choice(cluster.names),
                timeout=2,
            )
        )[0] != 200:
            if is_over.is_set():
                return
        sent.append((began, json.loads(answer[1])["first"]))
        if is_over.wait(max(0, began + len(events) / rate - time.time())):
            return


def strike(cluster, fault):
    name = random.choice([cluster.find_leader(), random.choice(cluster.names)])
    (cluster.freeze if fault == "freeze" else cluster.kill)(name)
    if fault == "wipe":
        shutil.rmtree(cluster.folder / "data" / name)
    time.sleep(random.uniform(1, 15))
    (cluster.resume if fault == "freeze" else cluster.start)(name)
    cluster.wait_ready()


def megabytes_in(*folders):
    total = 0
    for folder, _, names in itertools.chain(*map(os.walk, folders)):
        for name in names:
            with suppress(FileNotFoundError):
                total += Path(folder, name).stat().st_size
    return total / 1e6


def misplaced(cluster, sent):
    """Looks at the oldest batch that must still be there, and the newest that must be gone."""
    now = time.time()
    young = [first for at, first in sent if now - at < RETENTION_S - 30][:1]
    old = [first for at, first in sent if now - at > RETENTION_S + LATE_S][-1:]
    for first, wanted in (*((one, 200) for one in young), *((one, 410) for one in old)):
        if (status := cluster.ask("GET", f"/v1/log?from={first}&limit=1")[0]) != wanted:
            yield f"position {first} got {status}, not {wanted}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=lambda text: Path(text).absolute())
    parser.add_argument("--archive", action="store_true")
    parser.add_argument("--rate", type=int, default=20_000, help="Events a second.")
    parser.add_argument("--fill-minutes", type=float, default=65)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--fault-gap-s", type=float, default=45)
    given = parser.parse_args()
    (archive := given.folder / "archive").mkdir(parents=True)
    extra, inventory = ["--archive", archive] * given.archive, small_inventory(HOSTS)
    sent, sizes, problems, is_over = [], [], [], threading.Event()
    with (
        webhook() as target,
        running_cluster(given.folder, inventory=inventory, actuator=target.url, extra=extra) as cluster,
        ThreadPoolExecutor() as threads,
    ):
        succeeds("settings", "set", "retention_s", RETENTION_S, "-c", cluster.folder)
        first, began = drain(cluster, "h1"), time.monotonic()
        load = threads.submit(send_load, cluster, given.rate, is_over, sent)
        try:
            for fault in itertools.cycle(["kill", "freeze", "wipe"]):
                time.sleep(given.fault_gap_s)
                strike(cluster, fault)
                minutes, size = (
                    (time.monotonic() - began) / 60,
                    megabytes_in(cluster.folder / "data", archive),
                )
                statuses = [cluster.status(name) for name in cluster.names]
                problems += [
                    one["summary"]
                    for its in statuses
                    for one in its["troubles"]
                    if one["key"] in FALSE_ALARMS
                ]
                problems += misplaced(cluster, sent)
                kept = f"positions {statuses[0]['first_position']:,} to {statuses[0]['head']:,}"
                print(f"{minutes:6.1f} min  {fault:<6} {size:8,.0f} MB  {kept}", flush=True)
                sizes += [size] * (minutes >= given.fill_minutes)
                if fault == "wipe" and minutes >= given.fill_minutes + given.minutes:
                    break
        finally:
            is_over.set()
        load.result()
        drain(cluster, "h11")
        problems += ["the first decision has changed"] * (cluster.decisions()[0] != first)
    third = max(1, len(sizes) // 3)
    growth = max(sizes[-third:]) / max(sizes[:third])
    problems += ["the data kept growing"] * (growth > GROWTH_MAX)
    print(f"The last third's peak is {growth:.2f} times the first's.", *problems, sep="\n")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
