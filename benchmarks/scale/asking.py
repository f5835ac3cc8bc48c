"""Times `why TARGET` and a search by target over HTTP, on a cluster that something else keeps busy.

    galewatch bench storm --keep DIR &
    python -m benchmarks.scale.asking CLUSTER_FOLDER SECONDS

Each question is about the newest decision's target, and is asked only while decisions are being made.
"""

import asyncio
import os
import sys
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

from galewatch.cli.connection import connect
from galewatch.client.client import Rejected


async def measure(folder: Path, seconds: float) -> None:
    took_ms, deadline, newest = defaultdict[str, list[float]](list), time.monotonic() + seconds, 0
    async with connect(folder, None) as client:
        while time.monotonic() < deadline:
            await asyncio.sleep(0.2)
            for last in await client.decisions(newest, 1, filters={"order": "newest"}):
                newest, about = last["number"], {"target": last["subject"]}
                for name, asking in {
                    "search": client.decisions(filters=about),
                    "search with actions": client.decisions(filters=about | {"actions": 1}),
                    "why": client.call("GET", "/v1/why", query=about),
                }.items():
                    began = time.monotonic()
                    try:
                        await asking
                    except Rejected as error:  # A target may have left the inventory.
                        name += f", refused with {error.status}"
                    took_ms[name].append(1000 * (time.monotonic() - began))
    for name, its in took_ms.items():
        print(
            f"{name}: {len(its)} asked; p50, p90, p99, worst in ms: {np.percentile(its, [50, 90, 99, 100])}"
        )
    print(f"load average {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    asyncio.run(measure(Path(sys.argv[1]), float(sys.argv[2])))
