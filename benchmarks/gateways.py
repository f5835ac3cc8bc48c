"""Races the gateways of several checkouts: what each kind of request costs at a gateway's usual pace.

    python benchmarks/gateways.py OLD/src NEW/src [--loads events patches] [--seconds 8] [--runs 3]

Each `src` gives one more gateway to the first of five local machines. They share one core and get the same
requests at the same pace, so a busy host slows them alike. The pace matters: a request that comes alone
finds the caches cold, and costs several times what it does in a tight loop.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import aiohttp
import msgspec
from telemetry import BATCH, FORMATS, fleet, samples

from galewatch.client.access import Access
from galewatch.node.children import _ENVIRONMENT
from galewatch_lab.bench.local import LocalCluster
from galewatch_lab.bench.ports import free_ports

GATEWAY = """
import asyncio, runpy, sys
from galewatch.gateway.backend.siblings import Siblings
from galewatch.gateway.http.connections import Connections
from galewatch.gateway.intake.intake import Intake
listen, port, times, resize = Connections.listen, int(sys.argv.pop()), int(sys.argv.pop()), Intake.resize
Siblings.serve = lambda *_: asyncio.sleep(1e6)
if times > 1:
    Intake.resize = lambda self, series, *_: resize(self, times * series, 5 + times // 2, 1)
Connections.listen = lambda self, http, host, _, tls: listen(self, http, host, port, tls)
runpy.run_module("galewatch.node", run_name="__main__")
"""
LOADS = {
    "idle": (None, 0, 0),
    "events": ("JSON Lines", 300, 40),
    "storm": ("JSON Lines", BATCH, 40),
    "patches": (None, 0, 20),
    "write": ("remote write", BATCH, 6),
    "otlp": ("OTLP protobuf", BATCH, 6),
    "many_events": ("JSON Lines", 500, 200),
    "many_tiny": ("JSON Lines", 5, 200),
    "many_patches": (None, 0, 170),
}
"""A format, the events in a request, and the requests in a second. The first ones are a fifth of Northgale's
traffic. The last three are what one gateway gets at a hundred times that fleet, and go with `--times 100`."""
PATCHES_PER_S = 100
"""In the whole cluster. Each gateway follows them all."""


def bodies_of(load):
    """Every series of the fleet, in turn."""
    name, events, _ = LOADS[load]
    batches = (list(samples(number, time.time(), 60_000)) for number in range(len(fleet()[1]) // BATCH))
    return [FORMATS[name][0](batch[:events]) for batch in batches] if name else []


def a_patch(rng):
    """One service moves one of its instances to another host."""
    inventory = fleet()[0]
    service, host = rng.choice(inventory.services), rng.choice(inventory.hosts).id
    hosts = tuple(dict.fromkeys([host, *service.hosts[1:]]))
    return msgspec.json.encode({"services": [msgspec.structs.replace(service, hosts=hosts)]})


class Sender:
    def __init__(self, session, url):
        self._session, self._url, self._rng, self._seqs = session, url, random.Random(url), Counter()
        self._turns = itertools.count()

    async def send(self, load, bodies):
        name, turn = LOADS[load][0], next(self._turns)
        method, path, headers = ("POST", *FORMATS[name][1:]) if name else ("PATCH", "/v1/inventory", {})
        body, query = bodies[turn % len(bodies)] if name else a_patch(self._rng), {}
        if path in ("/v1/events", "/v1/inventory"):
            self._seqs[producer := f"{self._url.rpartition(':')[2]}-{load}-{turn % 64}"] += 1
            query = {"producer": producer, "seq": self._seqs[producer]}
        async with self._session.request(
            method, self._url + path, data=body, headers=headers, params=query
        ) as response:
            return response.ok or re.sub(r"\d+", "N", await response.text())[:120]

    async def keep_pace(self, load, bodies, per_s, seconds):
        """Counts the answers. One that failed counts under its message."""
        start, sending = time.monotonic() + self._rng.random() / 40, []
        for number in range(round(per_s * seconds)):
            await asyncio.sleep(start + number / per_s - time.monotonic())
            sending.append(asyncio.create_task(self.send(load, bodies)))
        await asyncio.sleep(start + seconds - time.monotonic())
        return Counter(await asyncio.gather(*sending))


def cpu_s(process):
    """The kernel's own count, in nanoseconds. `cpu_times` counts in ticks."""
    threads = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in threads) / 1e9


async def race(load, gateways, senders, rest, seconds, runs):
    bodies, per_s = bodies_of(load), LOADS[load][2]
    for _ in bodies:  # The first sight of a series costs more.
        await asyncio.gather(*(sender.send(load, bodies) for sender in senders))
    rest_per_s = max(PATCHES_PER_S - per_s * len(senders), 0) if load == "patches" else 0
    for _ in range(runs):
        before = list(map(cpu_s, gateways))
        *statuses, _ = await asyncio.gather(
            *(sender.keep_pace(load, bodies, per_s, seconds) for sender in senders),
            rest.keep_pace(load, bodies, rest_per_s, seconds),
        )
        spent = [cpu_s(gateway) - then for gateway, then in zip(gateways, before, strict=True)]
        figures = (f"{1000 * one / (per_s or 1) / seconds:6.2f} ({one / spent[0]:4.0%})" for one in spent)
        failed = {answer: count for answer, count in sum(statuses, Counter()).items() if answer is not True}
        unit = "request" if per_s else "second "
        print(
            f"{load:12} ms a {unit}",
            *figures,
            f" failed {failed or 0}, load {os.getloadavg()[0]:.0f}",
            flush=True,
        )


async def main(options, folder):
    async with LocalCluster(folder) as cluster:
        await cluster.init(fleet()[0], actuator=None)
        await cluster.start_all()
        access, first, gateways = Access.load(cluster.client), free_ports(len(options.sources)), []
        try:
            for port, source in enumerate(options.sources, first):
                command = (
                    sys.executable,
                    "-c",
                    GATEWAY,
                    "gateway",
                    folder,
                    "n1",
                    folder / "data/n1",
                    str(options.times),
                    str(port),
                )
                environment = _ENVIRONMENT | os.environ | {"PYTHONPATH": source}
                gateways.append(subprocess.Popen(command, stdin=subprocess.PIPE, env=environment))
                os.sched_setaffinity(gateways[-1].pid, [max(os.sched_getaffinity(0))])
            async with access.session(timeout_s=60) as session:
                urls = [f"http://127.0.0.1:{first + number}" for number in range(len(gateways))]
                senders, rest = [Sender(session, url) for url in urls], Sender(session, access.urls["n2"])
                for url in urls:
                    await until_ready(session, url)
                for load in options.loads:
                    await race(load, gateways, senders, rest, options.seconds, options.runs)
        finally:
            for gateway in gateways:
                gateway.kill()
                gateway.wait()


async def until_ready(session, url):
    async with asyncio.timeout(120):
        while True:
            with contextlib.suppress(aiohttp.ClientConnectionError):
                async with session.get(f"{url}/v1/policy") as response:
                    if response.ok:
                        return
            await asyncio.sleep(0.2)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("sources", nargs="+", help="each checkout's src, with its native library built")
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS)[:6])
    parser.add_argument("--times", type=int, default=1, help="pace them as in a cluster for such a fleet")
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--runs", type=int, default=3)
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(parser.parse_args(), Path(scratch) / "cluster"))
