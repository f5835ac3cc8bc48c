"""Ten machines lose their five first members, one after another, under load, and nobody helps.

    PYTHONPATH=. python experiments/lose_five_members.py FOLDER [MEGABYTES] [HEAL_AFTER_S]

Each machine runs over TLS from its own bundle, which is never updated. The log is first filled with so many
megabytes of text that does not compress. `HEAL_AFTER_S` may be `off`, which is the control.
"""

import asyncio
import base64
import json
import os
import shutil
import ssl
import sys
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

from tests.cluster import QUICK, Cluster, samples, small_inventory, webhook
from tests.executor.receiver import running_receiver
from tests.programs import eventually

HOSTS = 8000


class Load:
    def __init__(self, cluster):
        self.cluster, self.is_over = cluster, threading.Event()
        self.acknowledged, self.failed_at = [], {}

    def send(self, events):
        """Sends one batch to any machine until it is acknowledged."""
        path = f"/v1/events?producer={os.urandom(8).hex()}&seq=1"
        while True:
            for name in reversed(self.cluster.running):
                status, text = self.cluster.http("POST", path, events, on=name, timeout=5)
                if status == 200:
                    return json.loads(text)
                assert status in (0, 429, 503), text
            time.sleep(0.05)

    def send_text(self, lines):
        texts = [base64.b64encode(os.urandom(750)).decode() for _ in range(lines)]
        answer = self.send(
            [{"ts": time.time(), "host": "h0", "signal": "log", "text": text} for text in texts]
        )
        self.acknowledged.append((answer["first"], [text[:16] for text in texts]))

    def keep_sending(self):
        while not self.is_over.wait(0.1):
            self.send_text(100)

    def keep_failing_hosts(self):
        for rack in range(HOSTS // 10):
            if self.is_over.wait(0.5):
                return
            self.failed_at[host := f"h{10 * rack + 5}"] = time.time()
            self.send(samples("hw_errors", 100, host=host))


def members(cluster):
    listed = cluster.json("GET", "/v1/machines", on=cluster.running[-1])
    return {entry["machine"]["name"] for entry in listed if entry["machine"]["holds_log"]}


def read_back(cluster, name, load):
    head, position, texts = cluster.json("GET", "/v1/head", on=name)["position"], 1, {}
    while position <= head:
        for record in cluster.lines(f"/v1/log?from={position}&limit=10000", on=name):
            assert record["position"] == position, (record, position)
            texts[position], position = record.get("event", {}).get("text", "")[:16], position + 1
    wrong = sum(texts[first + n] != text for first, sent in load.acknowledged for n, text in enumerate(sent))
    repeated = sum(count > 1 for text, count in Counter(texts.values()).items() if text)
    print(f"{name}: {position - 1:,} positions read back, {wrong} wrong, {repeated} repeated", flush=True)


def lose_five(cluster, folder, megabytes, heal_after_s, target, pager):
    def start(name):
        cluster.start(name, folder / name)

    for name in cluster.names:
        asyncio.run(cluster.command("machine", "bundle", name, folder / name, "-c", cluster.folder))
        start(name)
    cluster.wait_ready()
    cluster.json("POST", "/v1/settings", {"name": "heal_after_s", "value": heal_after_s})
    load = Load(cluster)
    for _ in range(int(megabytes / 1.5)):
        load.send_text(2000)
    threads = [
        threading.Thread(target=job, daemon=True) for job in (load.keep_sending, load.keep_failing_hosts)
    ]
    for thread in threads:
        thread.start()
    for zone in range(5):
        lost, spare, began = f"n{zone + 1}", f"n{zone + 6}", time.time()
        cluster.kill(lost)
        eventually(lambda spare=spare: spare in members(cluster), f"{spare} to take over", 120)
        votes_s = time.time() - began
        asyncio.run(cluster.ready(300, [spare]))
        ready_s = time.time() - began
        print(
            f"{spare} voted {votes_s:.0f} s after {lost} died, and was whole at {ready_s:.0f} s", flush=True
        )
        shutil.rmtree(folder / lost / "data")
    load.is_over.set()
    for thread in threads:
        thread.join()
    time.sleep(10)
    drains = [decision for decision in cluster.decisions() if decision["kind"] == "drain_host"]
    first = {decision["subject"]: decision for decision in reversed(drains)}
    waits = sorted(first[host]["time"] - at for host, at in load.failed_at.items() if host in first)
    ran = Counter(body["target"] for body in target.executed if body["kind"] == "drain_host")
    print(f"{len(waits)} of {len(load.failed_at)} failures decided, the slowest in {waits[-1]:.1f} s")
    print(Counter(decision["outcome"] for decision in drains), f"{len(ran)} hosts drained", end=", ")
    print(f"{sum(count > 1 for count in ran.values())} of them more than once")
    print("pages:", sorted({page["key"] for page in pager.taken if "member_down" in page["key"]}))
    print(
        f"the log has {sum(path.stat().st_size for path in (folder / 'n10/data/n10/log').iterdir()):,} bytes"
    )
    read_back(cluster, "n10", load)

    for name in cluster.running:
        cluster.kill(name)
    for name in "data", "witness":
        shutil.rmtree(folder / "n6" / name)
    for name in cluster.names[5:]:
        start(name)
    cluster.wait_ready()
    eventually(lambda: (folder / "n6/data/n6/log").exists(), "n6 to be a member again")
    cluster.wait_ready()
    print(f"all five restarted, n6 from its first bundle alone. The load average is {os.getloadavg()[0]:.0f}")


def main(folder, megabytes="1000", heal_after_s="10"):
    cluster = Cluster(Path(folder) / "cluster", nodes=10)
    with webhook() as target, running_receiver() as pager:
        try:
            asyncio.run(cluster.init(small_inventory(HOSTS), target.url, QUICK, ["--pager", pager.url]))
            cluster.use_tls()
            trust = ssl.create_default_context(cafile=cluster.folder / "ca.pem")
            urllib.request.install_opener(
                urllib.request.build_opener(urllib.request.HTTPSHandler(context=trust))
            )
            lose_five(cluster, Path(folder), float(megabytes), heal_after_s, target, pager)
        finally:
            for name in cluster.running:
                cluster.kill(name)


if __name__ == "__main__":
    main(*sys.argv[1:])
