"""What it costs to read each request under the newest names. See journal/current-names.md.

    PYTHONPATH=. python experiments/current_names/measure.py [--remote-write] [--stall 0.3] [--patches 0]

For a rival design, first `git apply` barrier.patch or lease.patch, at the commit that added them.
"""

import argparse
import asyncio
import json
import os
import signal
import tempfile
import time
from pathlib import Path

import aiohttp
import numpy as np

from tests.cluster import running_cluster, samples, small_inventory
from tests.ingest.test_protocols import write_request

REQUESTS_PER_S = 200
ROLES = "gateway", "log", "gate"


def cpu_s(cluster, role):
    stats = (Path(f"/proc/{cluster.process(name, role)}/stat").read_text() for name in cluster.running)
    return sum(sum(map(int, stat.split()[13:15])) for stat in stats) / os.sysconf("SC_CLK_TCK")


async def measure(cluster, options):
    urls, waits, refused = list(cluster.access["urls"].values()), {"ack": [], "patch": []}, []
    session = aiohttp.ClientSession(headers={"Authorization": f"Bearer {cluster.access['token']}"})

    async def ask(what, number, due, method, path, body):
        async with session.request(method, urls[number % len(urls)] + path, data=body) as answer:
            await answer.read()
            (waits[what] if answer.ok else refused).append(time.monotonic() - due)

    def send(number, due):
        host = f"h{number % 400}"
        if options.remote_write:
            body = write_request(("hw_errors", {"instance": host}, [0]), start=int(time.time()))
            return ask("ack", number, due, "POST", "/api/v1/write", body)
        body = "".join(json.dumps(event) + "\n" for event in samples("hw_errors", 0, 50, host=host))
        return ask("ack", number, due, "POST", "/v1/events", body)

    def patch(number, due):
        if options.moves:
            pod = {"id": f"pod{number}", "host": f"h{number % 400}"}
            update = {"service": "wide", "instances": [pod], "remove": [f"pod{number - 200}"]}
            return ask("patch", number, due, "PATCH", "/v1/inventory", json.dumps({"updates": [update]}))
        host = {"id": f"h{number % 400}", "rack": f"r{number % 400 // 10}", "aliases": [f"a{number}"]}
        return ask("patch", number, due, "PATCH", "/v1/inventory", json.dumps({"hosts": [host]}))

    async def open_loop(rate, start):
        began = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            for number in range(int(rate * options.seconds)):
                await asyncio.sleep(began + number / rate - time.monotonic())
                tasks.create_task(start(number, began + number / rate))

    async def stall_gates():
        """As a storm or a seal does."""
        gates = [cluster.process(name, "gate") for name in cluster.running]
        for _ in range(int(options.seconds // 5) if options.stall else 0):
            for sent, pause_s in (signal.SIGSTOP, options.stall), (signal.SIGCONT, 5 - options.stall):
                for gate in gates:
                    os.kill(gate, sent)
                await asyncio.sleep(pause_s)

    wide = {"id": "wide", "group": "g0", "tenant": "t0", "version": "v1", "instances": []}
    cluster.json("PATCH", "/v1/inventory", {"services": [wide]})
    async with session:
        before = {role: cpu_s(cluster, role) for role in ROLES}
        await asyncio.gather(
            open_loop(REQUESTS_PER_S, send), open_loop(options.patches, patch), stall_gates()
        )
        cores = {role: round((cpu_s(cluster, role) - before[role]) / options.seconds, 2) for role in ROLES}
        shown = {
            what: (np.percentile(w, [50, 99]) * 1000).round(1).tolist() for what, w in waits.items() if w
        }
        began = time.monotonic()
        for number in range(50):
            await patch(5 * (10**6 + number), began)
        serial = round(50 / (time.monotonic() - began))
    print(f"p50 and p99 in ms {shown}, refused {len(refused)}, cores {cores}, patches/s in turn {serial}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--patches", type=float, default=100, help="a second")
    parser.add_argument("--stall", type=float, default=0, help="seconds in every 5 for which all gates stop")
    parser.add_argument("--moves", action="store_true", help="patches replace pods, and not aliases")
    parser.add_argument("--remote-write", action="store_true")
    with (
        tempfile.TemporaryDirectory() as folder,
        running_cluster(folder, inventory=small_inventory(400)) as c,
    ):
        asyncio.run(measure(c, parser.parse_args()))
