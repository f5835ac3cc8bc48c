"""Times the console's reads on a running cluster: `python -m benchmarks.search CLIENT.json [SECONDS]`.

Each round types some service's id a letter at a time, searches for what is not there, and opens two targets.
"""

import asyncio
import json
import random
import sys
import time
from collections import defaultdict
from pathlib import Path

import aiohttp
import numpy as np


async def main(access: dict, seconds: float) -> None:
    taken_ms, url = defaultdict(list), next(iter(access["urls"].values()))
    headers = {"Authorization": f"Bearer {access['token']}"}
    async with aiohttp.ClientSession(url, headers=headers, raise_for_status=True) as session:

        async def read(name: str, route: str, **query: object) -> dict:
            start = time.perf_counter()
            async with session.get(f"/v1/{route}", params=query) as response:
                answer = await response.json()
            taken_ms[name].append(1000 * (time.perf_counter() - start))
            await asyncio.sleep(0.1)
            return answer

        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            hosts = await read("search, typing", "search", q="h", limit=200)
            host = random.choice([one["target"] for one in hosts["rows"] if not one["note"]])
            services = await read("a host's services", "lists/host", id=host, limit=500)
            for service in random.sample(services["rows"], min(1, services["total"])):
                for length in range(len(service["target"])):
                    await read("search, typing", "search", q=service["target"][: length + 1], limit=8)
                for of, target in ("host", host), ("service", service["target"]):
                    await read("head, the control", "head")
                    await read("search, no match", "search", q="nothing")
                    await read("why", "why", target=target, of=of)
                    await read("samples", "samples", target=target, of=of)
    for name, its in sorted(taken_ms.items()):
        median, p95, worst = np.percentile(its, [50, 95, 100])
        print(f"{name:20} {len(its):4} reads   median {median:5.0f}   p95 {p95:5.0f}   worst {worst:5.0f} ms")


if __name__ == "__main__":
    asyncio.run(main(json.loads(Path(sys.argv[1]).read_text()), float(sys.argv[2]) if sys.argv[2:] else 30))
