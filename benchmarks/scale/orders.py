"""Times `GET /v1/orders` and `galewatch orders` among many orders.

    python -m benchmarks.scale.orders DIR [--orders 1000000]

The orders span a year, and 200 people give them evenly. The real route reads real chunks, and the real
command asks it over HTTP. The route calls the reader in its own process, so the call to a gate is left out.
"""

import argparse
import asyncio
import os
import random
import sys
import time
from functools import partial
from pathlib import Path
from unittest import mock

import aiohttp
import msgspec
from aiohttp import web

from galewatch.gate.given_order import GivenOrder
from galewatch.gate.history.files import Files
from galewatch.gate.history.reader import HistoryReader
from galewatch.gate.history.rows import CHUNK_ROWS, History
from galewatch.gateway.api import given_orders
from galewatch.gateway.http.http import BACKEND, with_current_tokens
from galewatch.log.ledger.tokens import Grant

YEAR_S, PEOPLE, HOSTS = 365 * 86400, 200, 100_000
FILTERS = [{"target": "nobody"}, {"target": "h7"}, {"by": "person7"}, {"since": "7d", "by": "person7"}, {}]


def write(files: Files, count: int) -> History:
    history, rng, start = History(), random.Random(1), time.time() - YEAR_S
    for number in range(1, count + 1):
        order = GivenOrder(
            position=number * 1_000_000 + rng.randrange(1_000_000),
            time=start + YEAR_S * (number - rng.random()) / count,
            by=f"person{rng.randrange(PEOPLE)}",
            order=rng.choice(["hold", "release", "act"]),
            target=f"h{rng.randrange(HOSTS)}",
            reason=f"ticket {rng.randrange(100_000)}",
            result="done",
        )
        history.record_orders([msgspec.json.encode(order)])
        if number % CHUNK_ROWS == 0:
            history.write_full_chunks(files)
    return history


async def serve(files: Files, history: History) -> str:
    """Returns the server's address."""
    reader = HistoryReader(history, partial(asyncio.to_thread, files.content), files)
    backend = mock.Mock(large_answers=asyncio.Lock())
    backend.log.barrier, backend.tokens.reach = mock.AsyncMock(), mock.AsyncMock()
    backend.log.clock.time, backend.tokens.find.return_value = time.time, Grant("reader", "", ["read"])
    backend.gates.ask_any = lambda _, search: reader.orders(search)
    app = web.Application(middlewares=[with_current_tokens])
    app[BACKEND] = backend
    app.add_routes(given_orders.routes)
    await (runner := web.AppRunner(app)).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    return f"http://127.0.0.1:{runner.addresses[0][1]}"


async def measure(folder: Path, files: Files, history: History) -> None:
    url = await serve(files, history)
    (folder / "client.json").write_bytes(msgspec.json.encode({"urls": {"n1": url}, "token": "any"}))
    async with aiohttp.ClientSession(headers={"Authorization": "Bearer any"}) as session:
        for query in FILTERS:
            began = time.perf_counter()
            async with session.get(f"{url}/v1/orders", params=query, raise_for_status=True) as response:
                lines = (await response.read()).count(b"\n")
            print(f"route   {query!s:<48} {lines:>9,} lines in {time.perf_counter() - began:5.2f} s")
    for options in [
        *([f"--{name}={value}" for name, value in query.items()] for query in FILTERS),
        ["--json"],
    ]:
        began, command = time.perf_counter(), ["-m", "galewatch", "orders", "-c", str(folder), *options]
        child = await asyncio.create_subprocess_exec(sys.executable, *command, stdout=asyncio.subprocess.PIPE)
        lines = (await child.communicate())[0].count(b"\n")
        print(f"command {' '.join(options):<48} {lines:>9,} lines in {time.perf_counter() - began:5.2f} s")
    size = sum(path.stat().st_size for path in folder.rglob("*.zst"))
    print(f"{size >> 20} MiB on disk, load average {os.getloadavg()[0]:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--orders", type=int, default=1_000_000)
    given = parser.parse_args()
    (files := Files(given.folder)).make_folder()
    asyncio.run(measure(given.folder, files, write(files, given.orders)))


if __name__ == "__main__":
    main()
