"""Times many sites under one agent, through the command line and the API, on five real machines.

    python -m benchmarks.sites [--sites N] [--services N]

Each site is an inventory file, and all use the same names. `--services` is the number at each site, with a
host for every twenty.
"""

import argparse
import json
import tempfile
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

import psutil

from tests.cluster import running_cluster, samples, webhook
from tests.discovery.scene import galewatch
from tests.programs import eventually

PATIENCE_S = 600
POLICY = """
format: 1
signals:
  heat: {of: host}
conditions:
  hot: {signal: heat, fires: {above: 90}, clears: {below: 70}}
actions:
  drain_host: {target: host, when: [{condition: hot, is: firing}]}
  undrain_host: {target: host, undoes: drain_host, when: [{condition: hot, is: clear}]}
rules:
  racks: {type: budget, action: drain_host, per: rack, share: 0.5}
"""


def site_inventory(services):
    hosts = max(10, services // 20)
    return {
        "hosts": [{"id": f"h{number}", "rack": f"r{number // 20}"} for number in range(hosts)],
        "tenants": [{"id": f"t{number}"} for number in range(10)],
        "services": [
            {
                "id": f"s{number}",
                "group": f"g{number // 100}",
                "tenant": f"t{number % 10}",
                "hosts": [f"h{(number + step) % hosts}" for step in range(3)],
                "version": "v1",
            }
            for number in range(services)
        ],
    }


def processes(cluster):
    return [child for name in cluster.running for child in psutil.Process(cluster.pid(name)).children(True)]


def cpu_s(cluster):
    return sum(sum(process.cpu_times()[:2]) for process in processes(cluster))


@contextmanager
def timed(cluster, what):
    began, cpu_before = time.monotonic(), cpu_s(cluster)
    yield
    print(f"{time.monotonic() - began:7.2f} s {cpu_s(cluster) - cpu_before:7.1f} core-s  {what}", flush=True)


def measure(cluster, target, folder, count, services):
    def run(*words):
        done = galewatch(*words, "--cluster", cluster.folder)
        assert done.stdout, done.stderr

    def sites():
        return [site for site in cluster.json("GET", "/v1/sites") if site["name"]]

    def wait_for(total):
        def is_listed():
            return sum(site["services"] for site in sites()) == total

        eventually(is_listed, f"{total} services", timeout_s=PATIENCE_S, gap_s=1)

    names, inventory = [f"site-{number}" for number in range(count)], site_inventory(services)
    files = {name: folder / f"{name}.json" for name in names}
    for file in files.values():
        file.write_text(json.dumps(inventory))
    values = {name: json.dumps({"inventory": str(files[name]), "actuator": target.url}) for name in names}
    *others, last = names
    cluster.json("POST", "/v1/mode", {"kind": "drain_host", "mode": "live"})
    with timed(cluster, f"set {len(others)} sites through the API, one after another"):
        for name in others:
            cluster.json("POST", "/v1/settings", {"name": f"site.{name}", "value": values[name]})
    with timed(cluster, "then until all their services are listed"):
        wait_for(len(others) * services)
    with timed(cluster, "`settings set` for one more, until its services are listed"):
        run("settings", "set", f"site.{last}", values[last])
        wait_for(count * services)
    with timed(cluster, "a service added to one file, until it is listed"):
        inventory["services"].append(inventory["services"][0] | {"id": "new"})
        files[last].write_text(json.dumps(inventory))
        wait_for(count * services + 1)
    with timed(cluster, "hot samples of one site's host, until it is drained"):
        cluster.json("POST", f"/v1/events?site={last}", samples("heat", 99, host="h1"))
        assert cluster.ended(cluster.decided("drain_host", f"{last}/h1")) == "done"
    for path in "/v1/sites", "/v1/status", "/metrics", f"/v1/inventory?site={last}":
        with timed(cluster, f"GET {path}"):
            assert cluster.ask("GET", path)[0] == 200
    for words in ("status",), ("doctor",), ("hold", "--select", f"site={last}", "--reason", "a benchmark"):
        with timed(cluster, f"`{' '.join(words[:3])}`"):
            run(*words)
    with timed(cluster, "doing nothing"):
        time.sleep(10)
    print("States:", dict(Counter(site["state"] for site in sites())))
    print("Followed by:", dict(Counter(site["follower"] for site in sites())))
    print("Actions:", [body["target"] for body in target.executed])
    print(f"Memory: {sum(process.memory_info().rss for process in processes(cluster)) / 2**30:.1f} GiB")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=200)
    parser.add_argument("--services", type=int, default=2000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, webhook() as target:
        folder = Path(name)
        (policy := folder / "policy.yaml").write_text(POLICY)
        with running_cluster(folder, extra=["--policy", policy]) as cluster:
            measure(cluster, target, folder, arguments.sites, arguments.services)


if __name__ == "__main__":
    main()
