"""Whether the load keeps its schedule, and what it costs, against a sink that acknowledges everything.

    python benchmarks/scale/load_alone.py FOLDER [--scenario hard-storm] [--scale 10] [--shards 2] [--tls]

With `--shards`, only the first share is sent: the work of one load machine among so many.
"""

import argparse
import asyncio
import json
import multiprocessing
import re
import socket
import ssl
import time
from pathlib import Path

import psutil
import uvloop

from galewatch.cluster.config import ZONES, Cluster, LocalMachine, Machine
from galewatch.cluster.folder import write_cluster
from galewatch_lab.bench import figures
from galewatch_lab.bench.assignment import Share, processes_needed
from galewatch_lab.bench.load import Load
from galewatch_lab.bench.scenarios import Scenario, make_plan
from galewatch_lab.bench.usage import gauge, measure_processes, timer_delays
from galewatch_lab.check.api import Inventory
from galewatch_lab.check.record import Batch, Patched, Record, Run, start_record

_LENGTH = re.compile(rb"Content-Length: (\d+)")
_BODY = b'{"first":1,"count":1,"position":1}'
_ANSWER = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(_BODY), _BODY)


class Sink(asyncio.Protocol):
    """Counts a body's bytes without keeping them. A producer has one request in flight on a connection."""

    def connection_made(self, transport):
        self._transport, self._head, self._left = transport, b"", None

    def data_received(self, data):
        if self._left is None:
            head, found, data = (self._head + data).partition(b"\r\n\r\n")
            self._head = b"" if found else head
            if not found:
                return
            self._left = int(length[1]) if (length := _LENGTH.search(head)) else 0
        self._left -= len(data)
        if not self._left:
            self._left = None
            self._transport.write(_ANSWER)


def serve(listener, keys):
    async def forever():
        tls = None
        if keys:
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            tls.load_cert_chain(keys)
        server = await asyncio.get_running_loop().create_server(Sink, sock=listener, ssl=tls, backlog=4096)
        await server.serve_forever()

    uvloop.run(forever())


async def send(workload, folder, options):
    count = options.processes or processes_needed(workload, shards=options.shards)
    began = time.time()
    load = Load(workload, folder / "client.json", folder, processes=count, shard=Share(0, options.shards))
    async with load:
        print(f"{count} processes were ready after {time.time() - began:.1f} s.", flush=True)
        processes, start = [("", "load", psutil.Process(pid)) for pid in load.pids], time.time() + 1
        end = start + workload.duration_s
        _, usage, delays_s = await asyncio.gather(
            load.run(start), measure_processes(lambda: iter(processes), start, end), timer_delays(start, end)
        )
    print(f"The record was written {time.time() - start - workload.end_s:.1f} s after the last event.")
    return start, usage, figures.spread(delays_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--scenario", type=Scenario, default=Scenario.HARD_STORM)
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=30)
    parser.add_argument("--burst", type=float, default=10)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--sinks", type=int, default=2)
    parser.add_argument("--tls", action="store_true")
    options = parser.parse_args()
    folder, gauge_s = options.folder.resolve(), gauge()
    workload = make_plan(
        options.scenario,
        seed=options.seed,
        scale=options.scale,
        reasoner=None,
        duration_s=options.duration,
        burst_factor=options.burst,
    ).workload
    start_record(folder, Run(1, Inventory([], [], []), "shadow", []))
    listener = socket.create_server(("127.0.0.1", 0))
    keys = write_keys(folder) if options.tls else None
    url = f"{'https' if keys else 'http'}://127.0.0.1:{listener.getsockname()[1]}"
    (folder / "client.json").write_text(
        json.dumps(
            {"urls": {f"n{n + 1}": url for n in range(ZONES)}, "token": "t", "ca": keys and "keys/ca.pem"}
        )
    )
    for _ in range(options.sinks):
        multiprocessing.Process(target=serve, args=(listener, keys), daemon=True).start()

    start, usage, control = uvloop.run(send(workload, folder, options))
    record, end, peak = Record.load(folder), start + workload.duration_s, usage.peaks["load"]
    ingested = figures.ingestion(record.all(Batch), start, end)
    changes = figures.spread(figures.change_lateness(record.all(Patched), end))
    spreads = {"Batches": ingested.generator_lateness, "Changes": changes, "Acks": ingested.ack}
    for name, late in (spreads | {"An idle process's timer": control}).items():
        print(f"{name}: {late.count:,}, late by {late.p50 * 1e3:.1f} ms at p50, {late.p99 * 1e3:.1f} at p99.")
    print(
        f"events_per_s={ingested.events_per_s:.0f} cores={usage.cpu_s['load'] / workload.duration_s:.2f} "
        f"peak_cores={peak.cores:.2f} waiting={peak.waiting_share:.2f} "
        f"largest_mb={peak.rss_bytes / 1e6:.0f} "
        f"gauge_ms={gauge_s * 1000:.0f} load_average={usage.load_average:.0f}"
    )


def write_keys(folder):
    """A cluster's own certificates, so that the load pays for the same ciphers."""
    machines = [Machine(f"n{zone + 1}", "127.0.0.1", 7100 + 100 * zone, zone, True) for zone in range(ZONES)]
    write_cluster(folder / "keys", Cluster(1, "id", machines, "t", "s", tls=True))
    return LocalMachine.load(folder / "keys", "n1").identity


if __name__ == "__main__":
    main()
