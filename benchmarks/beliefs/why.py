"""Times `why` on a running cluster, such as the soak's: `python -m benchmarks.beliefs.why DIR`."""

import asyncio
import time
from pathlib import Path
from statistics import median

import typer

from galewatch.client import Client


async def time_why(folder: Path, count: int) -> None:
    async with Client(folder / "client.json") as client:
        total, times = (await client.call("GET", "/v1/status"))["decisions"], []
        for number in range(total // 2, total, max(1, total // 2 // count))[:count]:
            began = time.perf_counter()
            await client.call("GET", f"/v1/decisions/{number}/why", expect_s=60)
            times.append(time.perf_counter() - began)
    print(f"{len(times)} of {total} decisions: median {median(times):.2f} s, slowest {max(times):.2f} s")


def main(folder: Path, count: int = 15) -> None:
    asyncio.run(time_why(folder, count))


if __name__ == "__main__":
    typer.run(main)
