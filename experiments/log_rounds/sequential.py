"""How many requests a second a client gets if it waits for each answer, on five local machines.

    PYTHONPATH=src:. python experiments/log_rounds/sequential.py

It opens a connection for each request. "Busy" adds another sender, of 100 requests a second on a schedule.
"""

import itertools
import os
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.cluster import running_cluster, samples

SECONDS = 3


def rate(cluster, request):
    start, count = time.monotonic(), 0
    while time.monotonic() - start < SECONDS:
        status, text = cluster.http(*request(count), on="n1")
        assert status == 200, text
        count += 1
    return count / (time.monotonic() - start)


def events(_):
    return "POST", "/v1/events", samples("hw_errors", 0, host="h1")


def patch(count):
    return "PATCH", "/v1/inventory", {"hosts": [{"id": "spare", "rack": f"r{count % 4}"}]}


def read(_):
    return "GET", "/v1/decisions?limit=1"


def background(cluster, stop):
    with ThreadPoolExecutor(16) as pool:
        for name in itertools.cycle(["n2", "n3", "n4", "n5"]):
            if stop.wait(0.01):
                return
            pool.submit(cluster.http, *events(0), on=name)


with tempfile.TemporaryDirectory() as folder, running_cluster(folder) as cluster:
    cluster.send(samples("hw_errors", 0, host="h1"))
    done = threading.Event()
    try:
        for state in "quiet", "busy":
            if state == "busy":
                threading.Thread(target=background, args=(cluster, done)).start()
            rates = [f"{one.__name__} {rate(cluster, one):.0f}/s" for one in (events, patch, read)]
            print(f"{state}: {', '.join(rates)}; host load {os.getloadavg()[0]:.0f}")
    finally:
        done.set()
