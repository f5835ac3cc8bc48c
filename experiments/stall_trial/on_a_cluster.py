"""The worst inputs on five real machines, from the project's root:

    python -m experiments.stall_trial.on_a_cluster BASE_PORT SCENARIO...

After each, it times an order and the drain of an unrelated host. At the end it kills and restarts all five.
"""

import asyncio
import gzip
import json
import random
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from experiments.stall_trial.timed import BAD, GOOD, fleet, narrow, service
from galewatch.cluster.config import ReasonerSettings
from galewatch.policy.parse import default_policy_text
from tests.cluster import running_cluster, samples, webhook
from tests.ingest.decoding import attributes, metrics, write_request

HOSTS, SERVICES, CANARIES, PATIENCE_S = 10_000, 4_000, 300, 60
ROLES = "log", "gate", "replicas", "gateway"


class Trial:
    def __init__(self, cluster):
        self.cluster, self.used, self.cpu = cluster, 0, Counter()

    def call(self, method, path, body=None, on=None, **headers):
        return self.cluster.http(method, path, body, on=on, headers=headers, timeout=PATIENCE_S)

    def send(self, events):
        for at in range(0, len(events), 50_000):
            self.cluster.send(events[at : at + 50_000])

    def errors(self, services, value):
        now = time.time()
        sample = {"ts": now, "signal": "error_rate", "value": value}
        self.send([sample | {"service": one["id"], "host": h} for one in services for h in one["hosts"]])

    def patch(self, **parts):
        began = time.monotonic()
        status, text = self.call("PATCH", "/v1/inventory", parts)
        print(f"  patch: {status} {text[:120]} after {time.monotonic() - began:.1f} s", flush=True)

    def canary(self, what, is_quiet=False):
        host, began, self.used = f"canary{self.used}", time.monotonic(), self.used + 1
        took = {}

        def until(name, check):
            while time.monotonic() - began < PATIENCE_S:
                if check():
                    took[name] = round(time.monotonic() - began, 1)
                    return
                time.sleep(0.2)

        hold = {"target": "h9999", "key": host}
        order = threading.Thread(
            target=until, args=("hold", lambda: self.call("POST", "/v1/hold", hold, "n3")[0] == 200)
        )
        order.start()
        fault = samples("hw_errors", 50, host=host)
        until("stored", lambda: self.call("POST", "/v1/events", fault, "n2")[0] == 200)
        until("drained", lambda: b'"act"' in self.call("GET", f"/v1/decisions?target={host}", on="n2")[1])
        order.join()
        verdict = "ok" if len(took) == 3 and max(took.values()) <= 15 else "STALL"
        if not is_quiet or verdict != "ok" or max(took.values()) > 4:
            print(f"{verdict:5} {what}: {took}. {self.usage()}", flush=True)

    def usage(self):
        """Of each role's busiest process: CPU seconds since the last look, and the most memory it has had."""
        said = []
        for role in ROLES:
            spent, peak = 0, 0
            for name in self.cluster.running:
                try:
                    pid = self.cluster.process(name, role)
                    total = sum(psutil.Process(pid).cpu_times()[:2])
                    status = Path(f"/proc/{pid}/status").read_text()
                except (LookupError, psutil.Error, OSError):
                    said.append(f"{name} HAS NO {role}")
                    continue
                spent, self.cpu[pid] = max(spent, total - self.cpu[pid]), total
                peak = max(peak, int(status.split("VmHWM:")[1].split()[0]) >> 10)
            said.append(f"{role} {spent:.1f} s {peak} MB")
        return ", ".join(said)

    def meanwhile(self, what, work, after_s):
        with ThreadPoolExecutor(1) as pool:
            done = pool.submit(work)
            time.sleep(after_s)
            self.canary(what)
            while not done.done():
                time.sleep(2)
                self.canary(what, is_quiet=True)
            done.result()

    def flood(self, what, count, request, threads=16):
        def work():
            began = time.monotonic()
            with ThreadPoolExecutor(threads) as pool:
                answers = list(pool.map(request, range(count)))
            odd = next((text[:200] for status, text in answers if status not in (200, 204)), "")
            print(f"  {Counter(status for status, _ in answers)} in {time.monotonic() - began:.0f} s {odd}")

        self.meanwhile(what, work, 3)


def notices(trial):
    wide = service("wide", hosts=[f"h{n}" for n in range(HOSTS)])
    trial.patch(services=[wide])
    for _ in range(3):
        trial.errors([wide], GOOD)
    now = time.time()
    notice = {"signal": "deploy", "service": "wide"}
    trial.send([notice | {"ts": now + n / 1e4, "text": f"v{1 + n % 2}"} for n in range(300)])
    trial.canary("300 notices of two versions")


def layers(trial):
    draw, services = random.Random(1), narrow(SERVICES, 1000)
    for n, one in enumerate(services):
        one["depends_on"] = [f"s{k}" for k in draw.sample(range(n), min(n, 10))]
    trial.patch(services=services)
    for _ in range(4):
        trial.errors(services, GOOD)
        time.sleep(1)
    deployed = services[50::20]
    trial.send([{"ts": time.time(), "signal": "deploy", "service": s["id"], "text": "v2"} for s in deployed])

    def outage():
        for value in [BAD] * 10 + [GOOD] * 4:
            trial.errors(services, value)
            time.sleep(2)

    trial.meanwhile("an outage under layers of dependencies", outage, 6)


def big_patch(trial, size=20_000):
    many = [
        service(f"x{n}", f"xg{n // 30}", hosts=[f"h{n % HOSTS}", f"h{(n + 1) % HOSTS}"]) for n in range(size)
    ]
    trial.meanwhile("services join", lambda: trial.patch(services=many), 2)
    newer = [one | {"version": "v2"} for one in many]
    trial.meanwhile("all get another version", lambda: trial.patch(services=newer), 2)
    trial.meanwhile("all leave", lambda: trial.patch(remove={"services": [one["id"] for one in many]}), 1)


def big_put(trial, size=200_000):
    inventory = json.loads(trial.call("GET", "/v1/inventory")[1])
    more = [
        service(f"p{n}", f"pg{n // 30}", hosts=[f"h{(n + k) % HOSTS}" for k in range(3)]) for n in range(size)
    ]

    def put(services):
        version, began = json.loads(trial.call("GET", "/v1/policy")[1])["version"], time.monotonic()
        status, text = trial.call(
            "PUT", f"/v1/inventory?replaces={version}", inventory | {"services": services}
        )
        print(f"  put: {status} {text[:200]} after {time.monotonic() - began:.1f} s", flush=True)

    trial.meanwhile(f"a PUT of {size:,} more services", lambda: put(inventory["services"] + more), 6)


def largest_put(trial):
    """After `grow`: every service gets another version."""
    inventory = json.loads(trial.call("GET", "/v1/inventory")[1])
    inventory["services"] = [one | {"version": "v9"} for one in inventory["services"]]
    path = f"/v1/inventory?replaces={json.loads(trial.call('GET', '/v1/policy')[1])['version']}"
    trial.meanwhile("a PUT of new versions", lambda: print("  ", trial.call("PUT", path, inventory)), 1)


def orders(trial):
    hold = {"reason": "x" * 1000}
    trial.flood("holds", 4000, lambda n: trial.call("POST", "/v1/hold", hold | {"target": f"h{n}"}))
    trial.flood("overviews", 200, lambda n: trial.call("GET", ["/v1/overview", "/v1/controls"][n % 2]))
    trial.flood("releases", 4000, lambda n: trial.call("POST", "/v1/release", {"target": f"h{n}"}))


def grow(trial):
    """To 40,000 services that have all reported."""
    services = narrow(40_000, HOSTS)
    for at in range(0, len(services), 10_000):
        trial.patch(services=services[at : at + 10_000])
    for _ in range(3):
        trial.errors(services, GOOD)
    trial.canary("40,000 services")


def retractions(trial):
    def retract(n):
        time.sleep(0.1)
        return trial.call("POST", "/v1/retractions", {"signal": "burn_in", "host": f"h{n}", "first": 1})

    trial.flood("a retraction each 0.1 s", 250, retract, threads=1)


def producers(trial):
    def batch(n):
        return trial.call("POST", f"/v1/events?producer={n:0200}&seq=1", samples("hw_errors", 0, host="h1"))

    trial.flood("producers", 8000, batch)


def remote_write(trial):
    def bodies(name, value):
        labels = [[{"host": f"h{n % 1000}", "id": f"{k} {n}"} for n in range(100_000)] for k in range(4)]
        start = int(time.time())
        return [write_request(*((name, one, [value]) for one in some), start=start) for some in labels]

    headers = {"Content-Encoding": "snappy", "Content-Type": "application/x-protobuf"}
    for name, value in ("hw_errors", 50), ("burn_in", 1):
        made = bodies(name, value)
        trial.flood(
            f"400,000 of {name} with labels that never repeat",
            len(made),
            lambda n, made=made: trial.call("POST", "/api/v1/write", made[n], "n1", **headers),
            threads=2,
        )


def otlp(trial):
    now = str(time.time_ns())
    points = [
        {"timeUnixNano": now, "asDouble": 0.5, "attributes": attributes(host=f"h{n % 9000}", id=str(n))}
        for n in range(120_000)
    ]
    body = gzip.compress(
        json.dumps(metrics({"name": "hw_errors", "gauge": {"dataPoints": points}})).encode(), 1
    )
    headers = {"Content-Encoding": "gzip", "Content-Type": "application/json"}
    trial.flood("OTLP", 24, lambda _: trial.call("POST", "/v1/metrics", body, "n2", **headers), threads=12)


def version_backlog(trial):
    """One body of under 16 MiB."""
    now = time.time()
    notice = {"signal": "deploy", "text": "v1"}
    events = [
        notice | {"ts": round(now - 40 + n // SERVICES, 1), "service": f"s{n % SERVICES}"}
        for n in range(160_000)
    ]
    print("  ", trial.call("POST", "/v1/events", events))
    trial.canary("160,000 notices of the current version")


def alternating_backlog(trial):
    """The same in bodies of 20,000, with two versions in turn. A body that gets 503 is sent again."""
    now = time.time()

    def send(part):
        turns = range(5 * part, 5 * part + 5)
        notices = ({"ts": now - 40 + n, "signal": "deploy", "text": f"v{1 + n % 2}"} for n in turns)
        events = [one | {"service": f"s{n}"} for one in notices for n in range(SERVICES)]
        return trial.cluster.ask("POST", f"/v1/events?producer=gauge&seq={part + 1}", events)

    trial.flood("160,000 notices of two versions", 8, send, threads=1)


def facts_everywhere(trial):
    """Five senders, one at each machine, each with three bodies of 45,000 facts with new labels."""
    headers = {"Content-Encoding": "snappy", "Content-Type": "application/x-protobuf"}
    bodies = [
        write_request(
            *(("burn_in", {"host": f"h{n % 1000}", "id": f"{k} {n}"}, [0]) for n in range(45_000)),
            start=int(time.time()),
        )
        for k in range(15)
    ]

    def send(k):
        return trial.cluster.ask("POST", "/api/v1/write", bodies[k], on=f"n{k % 5 + 1}", headers=headers)

    trial.flood("facts at all five machines", 15, send, threads=5)


def flapping_backlog(trial):
    """One body of columns, of under 16 MiB: 100 s of 5,000 hosts that fire and clear, and end clear."""
    keys = [{"signal": "hw_errors", "host": f"h{n}"} for n in range(5000, HOSTS)]
    numbers = json.loads(trial.call("POST", "/v1/series?bits=64", json.dumps(keys).encode())[1])
    turns = np.arange(132).repeat(len(keys))
    columns = time.time() - 100 + turns * 0.75, 50.0 * (turns // 3 % 2 == 0), np.tile(numbers, 132)
    headers = {"Content-Type": "application/vnd.galewatch.columns.v2"}
    print("  ", trial.call("POST", "/v1/events", b"".join(one.tobytes() for one in columns), **headers))
    trial.canary("660,000 samples that flap")


def alerts(trial):
    def notify(k):
        began = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        each = (
            {
                "status": "firing",
                "startsAt": began,
                "labels": {
                    "alertname": "latency_ms",
                    "service": f"s{n % SERVICES}",
                    "host": f"h{n % 1000}",
                    "id": f"{k} {n}",
                },
            }
            for n in range(45_000)
        )
        return trial.call("POST", "/v1/alerts", {"version": "4", "alerts": list(each)})

    trial.flood("alerts", 6, notify, threads=3)


def reads(trial):
    for path in "/v1/inventory", "/v1/replay/world", "/v1/overview", "/v1/log?from=1&limit=100000":
        trial.flood(
            path, 10, lambda n, path=path: (trial.call("GET", path, on=f"n{n % 5 + 1}")[0], b""), threads=5
        )


def policies(trial):
    def put(n):
        version = json.loads(trial.call("GET", "/v1/policy")[1])["version"]
        text = default_policy_text().replace(b"above: 0.05", b"above: 0.05%d" % (n + 1))
        return trial.call("PUT", f"/v1/policy?replaces={version}", text)

    trial.flood("policies", 6, put, threads=1)


def whole_fleet(trial):
    """After `grow`: every instance fires at once, and clears. Then half of them flap, and all fall silent."""
    services = narrow(40_000, HOSTS)

    def swing(some, values, gap_s):
        for value in values:
            trial.errors(some, value)
            time.sleep(gap_s)

    trial.meanwhile("all fire and clear", lambda: swing(services, [BAD] * 3 + [GOOD] * 3, 1), 4)
    trial.meanwhile("half flap", lambda: swing(services[::2], ([BAD] * 3 + [GOOD] * 3) * 3, 0.7), 4)
    swing(services, [BAD] * 3, 0)
    time.sleep(115)
    trial.meanwhile("all fall silent while firing", lambda: time.sleep(20), 0)


def main(port, *scenarios):
    inventory = fleet(HOSTS, narrow(SERVICES, 1000))
    inventory["hosts"] += [{"id": f"canary{n}", "rack": f"canary{n}"} for n in range(CANARIES)]
    options = {"reasoner": ReasonerSettings(median_s=2, p99_s=8, error=0), "extra": ["--base-port", port]}
    with (
        tempfile.TemporaryDirectory() as folder,
        webhook() as target,
        running_cluster(folder, inventory=inventory, actuator=target.url, **options) as cluster,
    ):
        trial = Trial(cluster)
        trial.canary("at rest")
        for name in scenarios:
            globals()[name](trial)
        decided, began = cluster.decisions(), time.monotonic()
        for name in cluster.running:
            cluster.kill(name)
        asyncio.run(cluster.start_all())
        kept = cluster.decisions()[: len(decided)] == decided
        trial.canary(
            f"ready {time.monotonic() - began:.0f} s after a kill of all five, decisions kept: {kept}"
        )
        logs = "".join(path.read_text() for path in Path(folder).glob("*.log"))
        print(logs.count("Traceback"), "tracebacks", logs.partition("Traceback")[2][:3000])


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    main(*sys.argv[1:])
