"""Times filters, and the history in `why TARGET`, among many decisions.

    python -m benchmarks.scale.search DIR [--decisions 10000000] [--hosts 100000]

DIR keeps the history for the next run. Its rows are a real gate's, with other numbers, hosts and times. Hosts
are drawn evenly, so each match lies in a chunk of its own. Three decisions in ten act, and are judged.
The gateway's code calls the gate's reader in one process: there is no HTTP, no fold and no wait for marks.
"""

import argparse
import asyncio
import os
import random
import shutil
import statistics
import sys
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import msgspec
import psutil

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.evidence.event import Event
from galewatch.gate import api
from galewatch.gate.history import index
from galewatch.gate.history.files import Files
from galewatch.gate.history.reader import HistoryReader
from galewatch.gate.history.rows import CHUNK_ROWS, History, HistoryRow
from galewatch.gate.state.actions import ActionRecord
from galewatch.gateway.api import why_target
from galewatch.gateway.api.decisions import read_page
from galewatch.gateway.backend.polls import DecisionPolls
from galewatch.log.passes import SWITCH_INTERVAL_S
from galewatch.policy.inventory import Host, Inventory
from galewatch.policy.parse import default_policy_text, parse_policy

START, PER_S, REPEATS = 1.8e9, 2600, 20


def real_drain() -> dict[str, Any]:
    hosts = [Host(f"h{number}", "r1") for number in range(40)]
    site = Rehearsal(parse_policy(default_policy_text()), Inventory(hosts, [], []), START)
    while not site.decisions:
        site.run_until(site.time + 1)
        site.send([Event(site.time, "hw_errors", host="h1", value=50)])
    return dict(msgspec.to_builtins(site.decisions[0]))


def write(files: Files, count: int, hosts: int) -> History:
    history, one, draw, writing_s = History(), real_drain(), random.Random(1), 0.0
    ordered = one["action"]
    for number in range(1, count + 1):
        host, now, at = (
            f"h{draw.randrange(hosts)}",
            START + number / PER_S,
            number * 999 + draw.randrange(999),
        )
        action = ordered | {"id": f"a-{number}", "target": host} if draw.random() < 0.3 else None
        one |= {
            "number": number,
            "position": at,
            "time": now,
            "opened": now - draw.random(),
            "prefix": at - 9,
        }
        one |= {"subject": host, "action": action, "outcome": "act" if action else "blocked"}
        history.decisions.recent.append(HistoryRow(number, now, msgspec.json.encode(one)))
        if action:
            act = ActionRecord(
                **action, number=number, of="host", by="agent", fence=at, position=at, state="done"
            )
            history.actions.recent.append(HistoryRow(number, now, msgspec.json.encode(act)))
            history.record_outcomes([(number, "helped" if draw.random() < 0.9999 else "unknown")])
        if number % CHUNK_ROWS == 0:
            began = time.process_time()
            history.write_full_chunks(files)
            writing_s += time.process_time() - began
    print(f"writing chunks: {writing_s:.1f} s of CPU, for decisions of {len(msgspec.json.encode(one))} bytes")
    return history


async def report(name: str, work: Callable[[], Awaitable[object]], repeats: int = 1) -> None:
    """The fold would wait as long as a timer on the same loop does."""
    took_ms, late_ms, cpu_s = [], [0.0], time.process_time()

    async def tick() -> None:
        while True:
            due = time.perf_counter() + 0.005
            await asyncio.sleep(0.005)
            late_ms.append(1000 * (time.perf_counter() - due))

    ticking = asyncio.create_task(tick())
    for _ in range(repeats):
        began = time.perf_counter()
        await work()
        took_ms.append(1000 * (time.perf_counter() - began))
    ticking.cancel()
    print(
        f"{name:<28} median {statistics.median(took_ms):8.1f} ms, worst {max(took_ms):8.1f},"
        f" CPU {1000 * (time.process_time() - cpu_s) / repeats:8.1f};"
        f" loop late by {sorted(late_ms)[len(late_ms) * 99 // 100]:.1f} at p99, {max(late_ms):.1f} at worst"
    )


async def measure(folder: Path, history: History, hosts: int) -> None:
    content = partial(asyncio.to_thread, Files(folder).content)
    shutil.rmtree(folder / index.FOLDER, ignore_errors=True)
    reader, rss = (
        HistoryReader(history, content, Files(folder, index.FOLDER)),
        psutil.Process().memory_info().rss,
    )
    await report("indexing every chunk", reader.index.catch_up)
    on_disk = sum(path.stat().st_size for path in (folder / index.FOLDER).glob("*"))
    print(f"index: {psutil.Process().memory_info().rss - rss >> 20} MiB of memory, {on_disk >> 20} of disk")
    reader = HistoryReader(history, content, Files(folder, index.FOLDER))
    await report("loading it after a restart", reader.index.load)
    await reader.index.catch_up()

    async def ask_any(method: object, request: Any) -> object:
        if method is api.ACTION:
            return await reader.finished_action(request.number)
        lines, looked_to = await reader.decisions(request, history.total, {})
        return api.Decisions(lines, history.total, 1, looked_to)

    gates: Any = SimpleNamespace(ask_any=ask_any)
    backend: Any = SimpleNamespace(
        gates=gates, decisions=DecisionPolls(gates), decision_readers=asyncio.Lock()
    )

    def host() -> str:
        return f"h{random.randrange(hosts)}"

    def page(wanted: api.Filter, limit: int) -> Awaitable[object]:
        return read_page(backend, api.ReadDecisions(1, 0, limit, 0, wanted, api.NEWEST, with_actions=True))

    questions: dict[str, Callable[[], Awaitable[object]]] = {
        "a target with none": lambda: page(api.Filter("nobody"), 1000),
        "a target's last 20": lambda: page(api.Filter(host()), 20),
        f"all of a target's {history.total // hosts}": lambda: page(api.Filter(host()), 100_000),
        "why: its last 20 actions": lambda: why_target.last_actions(backend, 1, host(), ()),
        "last 20 of a rare outcome": lambda: page(api.Filter(judgement="unknown"), 20),
        "last 20 until a time": lambda: page(api.Filter(until=START + random.random() * 60), 20),
        "counts by kind": reader.index.counts,
    }
    for name, ask in questions.items():
        await report(name, ask, REPEATS)
    print(f"{history.total:,} decisions, load average {os.getloadavg()[0]:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--decisions", type=int, default=10_000_000)
    parser.add_argument("--hosts", type=int, default=100_000)
    given = parser.parse_args()
    sys.setswitchinterval(SWITCH_INTERVAL_S)  # As a gate does.
    if not (saved := given.folder / f"history-{given.decisions}-{given.hosts}").exists():
        saved.write_bytes(msgspec.msgpack.encode(write(Files(given.folder), given.decisions, given.hosts)))
    asyncio.run(measure(given.folder, msgspec.msgpack.decode(saved.read_bytes(), type=History), given.hosts))


if __name__ == "__main__":
    main()
