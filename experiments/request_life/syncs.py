"""What one durable append costs when it comes 200 times a second, to a process that slept in between.

python experiments/request_life/syncs.py
"""

import asyncio
import os
import queue
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import uvloop

COUNT, DATA = 300, os.urandom(2700)


async def inline(work):
    work()


async def executor(work, pool=ThreadPoolExecutor(1)):  # noqa: B008
    await asyncio.get_running_loop().run_in_executor(pool, work)


async def plain_thread(work):
    future = asyncio.get_running_loop().create_future()
    jobs.put((work, future))
    await future


def serve():
    while True:
        work, future = jobs.get()
        work()
        future.get_loop().call_soon_threadsafe(future.set_result, None)


async def measure(run, sync, zeros):
    with tempfile.TemporaryFile(dir=".") as file:
        if zeros:
            for at in range(0, COUNT * len(DATA), 4096):
                os.pwrite(file.fileno(), bytes(4096), at)
            os.fsync(file.fileno())
        times, cpu = [], time.process_time()
        for number in range(COUNT):
            await asyncio.sleep(0.004)
            began = time.monotonic()
            await run(lambda n=number: (os.pwrite(file.fileno(), DATA, n * len(DATA)), sync(file.fileno())))
            times.append(time.monotonic() - began)
    p50, p99 = np.percentile(times, [50, 99]) * 1e6
    cpu = (time.process_time() - cpu) / COUNT * 1e6
    print(f"{run.__name__:13}{sync.__name__:10}{zeros=:<2} CPU {cpu:4.0f} p50 {p50:4.0f} p99 {p99:5.0f} µs")


async def main():
    await measure(inline, id, False)
    for run in inline, plain_thread, executor:
        await measure(run, os.fsync, False)
    await measure(inline, os.fdatasync, False)
    await measure(inline, os.fsync, True)
    await measure(inline, os.fdatasync, True)


jobs = queue.SimpleQueue()
threading.Thread(target=serve, daemon=True).start()
uvloop.run(main())
