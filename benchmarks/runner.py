"""Times `galewatch runner`, with an empty record and with one that has had many attempts.

python benchmarks/runner.py DIR [ATTEMPTS]
"""

import asyncio
import socket
import statistics
import subprocess
import sys
import time
import uuid
from functools import partial
from pathlib import Path

import aiohttp
import psutil

from galewatch.runner.store import AttemptStore, Key, Record


async def fill(data, count):
    """The worst case for size: each has the longest note, and one in ten a target of its own."""
    store = AttemptStore(data)

    def add(first):
        for number in range(first, first + 1000):
            store.add(key := Key(f"{uuid.uuid4().hex[:16]}-{number}", 1), "running")
            store.raise_fence(f"host-{number % (count // 10)}", 1 << 60)
            store.update(key, Record("done", "x" * 400))

    for first in range(0, count, 1000):
        await store.durably(partial(add, first))
    await store.close()


async def measure(url, pid, kind, at_once, count):
    async def one(session):
        name = uuid.uuid4().hex
        body = {"id": name, "attempt": 1, "fence": 1, "kind": kind, "target": "t" + name[:2]}
        async with turns:
            began = time.monotonic()
            async with session.post(f"{url}/execute", json=body) as answer:
                assert answer.status == 202, answer.status
            waits.append(1000 * (time.monotonic() - began))
            while True:
                await asyncio.sleep(0.01 if at_once == 1 else 1)
                async with session.post(f"{url}/settle", json=body) as answer:
                    if (state := (await answer.json())["state"]) != "running":
                        assert state == "done", state
                        return

    turns, waits, process = asyncio.Semaphore(at_once), [], psutil.Process(pid)
    cpu_s, connector = sum(process.cpu_times()[:2]), aiohttp.TCPConnector(limit=0, force_close=True)
    async with aiohttp.ClientSession(connector=connector, headers={"Authorization": "Basic Ong="}) as session:
        await asyncio.gather(*(one(session) for _ in range(count)))
    cpu_ms = 1000 * (sum(process.cpu_times()[:2]) - cpu_s) / count
    print(
        f"  {at_once:4} at once: 202 after {statistics.median(waits):.1f} ms, at most {max(waits):.0f} ms;"
        f" {cpu_ms:.1f} ms of CPU each; {process.memory_info().rss / 1e6:.0f} MB"
    )


def main(folder, count="1000000"):
    (folder := Path(folder)).mkdir()
    (folder / "password").write_text("x")
    (folder / "file").write_text("commands: {quick: {argv: [/bin/true]}, slow: {argv: [/bin/sleep, 5]}}")
    for attempts in 0, int(count):
        asyncio.run(fill(data := folder / str(attempts), attempts))
        with socket.create_server(("127.0.0.1", 0)) as probe:
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        words = [folder / "file", "--listen", address, "--data", data, "--password-file", folder / "password"]
        began, size = time.monotonic(), sum(path.stat().st_size for path in data.iterdir())
        with subprocess.Popen([sys.executable, "-m", "galewatch", "runner", *words], stderr=-1) as runner:
            runner.stderr.readline()
            runner.stderr.close()
            print(f"after {attempts:,}: {size / 1e6:.0f} MB, listening in {time.monotonic() - began:.1f} s")
            try:
                for load in ("quick", 1, 200), ("quick", 32, 128), ("slow", 1000, 1000):
                    asyncio.run(measure(f"http://{address}", runner.pid, *load))
            finally:
                runner.terminate()


if __name__ == "__main__":
    main(*sys.argv[1:])
