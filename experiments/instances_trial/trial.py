"""Lives many stories side by side on one real control plane, scheduler and eight Prometheus servers.

    python -m experiments.instances_trial.trial FOLDER [--scrape SECONDS] [--window SECONDS] [NAME ...]

A NAME is a story or a scraper, and picks only those.
FOLDER must be new. It gets every program's log, and a timeline for each story under `stories/`.
"""

import argparse
import itertools
import json
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from unittest import mock

import yaml

from experiments.instances_trial import stories
from experiments.instances_trial.fleet import Fleet, is_ready, name_of, serve
from galewatch.policy.parse import default_policy_text
from tests.cluster import Cluster
from tests.kubelet import repeating, workload
from tests.kubernetes import control_plane
from tests.programs import conda, running

SERVERS = {
    "main": ("main", {"cluster": "prod"}),
    "flaky": ("flaky", {"cluster": "prod"}),
    "ha-0": ("ha", {"cluster": "prod", "prometheus_replica": "prometheus-k8s-0"}),
    "ha-1": ("ha", {"cluster": "prod", "prometheus_replica": "prometheus-k8s-1"}),
    "twin-0": ("twin", {"cluster": "prod"}),
    "twin-1": ("twin", {"cluster": "prod"}),
    "chart": ("chart", {}),
    "rules": ("rules", {}),
}
"""What each scrapes, and its external labels. `flaky` and `ha-0` keep being restarted.

`chart` labels pods as the community chart's job for endpoints does: by service, node and address.
`rules` works out `error_rate` from counters, with a recording rule.
"""
RATIO = " / ".join(f"sum by (namespace, pod) (rate({name}_total[1m]))" for name in ("errors", "requests"))
RULES = {
    "groups": [{"name": "errors", "interval": "15s", "rules": [{"record": "error_rate", "expr": RATIO}]}]
}
CONTROLLERS = "deployment,replicaset,statefulset,disruption,resourcequota,garbagecollector,podgc"


def prometheus_config(week, scrapes, external):
    """Kubernetes service discovery, with a ServiceMonitor's labels. Every scrape goes to the one exporter."""

    def copy(target, *sources, to="$1", regex="(.+)"):
        sources = [f"__meta_kubernetes_{source}" for source in sources]
        return {"source_labels": sources, "target_label": target, "replacement": to, "regex": regex}

    def job(role, *rules):
        keep = {
            "source_labels": [f"__meta_kubernetes_{role}_label_scraper"],
            "regex": scrapes,
            "action": "keep",
        }
        here = {"target_label": "__address__", "replacement": week.fleet.address}
        found = [{"role": role, "kubeconfig_file": str(week.plane.admin_config)}]
        return {"job_name": role, "kubernetes_sd_configs": found, "relabel_configs": [keep, *rules, here]}

    monitored = (
        copy("pod", "pod_name"),
        copy("container", "pod_container_name"),
        copy("endpoint", "pod_name", to="http"),
    )
    pods = job(
        "pod",
        {"source_labels": ["__meta_kubernetes_pod_phase"], "regex": "Running", "action": "keep"},
        copy("__metrics_path__", "pod_uid", to="/pod/$1"),
        copy("instance", "pod_ip", to="$1:8080"),
        copy("namespace", "namespace"),
        copy("service", "pod_name", to="web"),
        *([copy("node", "pod_node_name")] if scrapes == "chart" else monitored),
    )
    if scrapes == "rules":
        pods["metric_relabel_configs"] = [
            {"source_labels": ["__name__"], "regex": "error_rate", "action": "drop"}
        ]
    nodes = job(
        "node",
        copy("__metrics_path__", "node_name", to="/node/$1"),
        copy("instance", "node_name"),
        copy("pod", "node_name", "node_label_exporter", to="node-exporter-$1$2", regex="(.*);(.*)"),
        copy("namespace", "node_name", to="monitoring"),
        copy("service", "node_name", to="node-exporter"),
        copy("endpoint", "node_name", to="metrics"),
    )
    only = [{"source_labels": ["__name__"], "regex": "error_rate|hw_errors|up", "action": "keep"}]
    write = {
        "url": week.cluster.access["urls"]["n2"] + "/api/v1/write",
        "bearer_token": week.cluster.access["token"],
        "write_relabel_configs": only,
    }
    return {
        "global": {"scrape_interval": f"{week.scrape_s}s", "external_labels": external},
        "scrape_configs": [pods, nodes],
        "rule_files": ["recording.yml"] * (scrapes == "rules"),
        "remote_write": [write],
    }


class Week:
    def __init__(self, options, stack):
        self.folder, self.scrape_s, self.window_s = options.folder.resolve(), options.scrape, options.window
        self.stack, self.ports = stack, itertools.count(options.base_port + 100)
        self.pages, self.decisions, self.servers = {}, [], {}
        (self.folder / "stories").mkdir(parents=True)
        with mock.patch("tests.kubernetes.free_port", self.ports.__next__):
            self.plane = stack.enter_context(control_plane(self.folder, with_controllers=False))
        self.start_kubernetes()
        self.start_galewatch(options.base_port)
        (self.folder / "recording.yml").write_text(yaml.safe_dump(RULES))
        for name in SERVERS:
            self.start_prometheus(name)
        self.began = time.time()
        stack.enter_context(repeating(self.look, 1))
        stack.enter_context(repeating(self.restart_prometheus, 55))

    def run(self, program, options, log):
        return self.stack.enter_context(running([program, *options.split()], self.folder / f"{log}.log"))

    def start_kubernetes(self):
        common = """--kubeconfig=admin.kubeconfig --secure-port=0 --bind-address=127.0.0.1
            --leader-elect=false --kube-api-qps=500 --kube-api-burst=500"""
        self.run(
            self.plane.bin / "kube-controller-manager", f"{common} --controllers={CONTROLLERS}", "manager"
        )
        self.run(self.plane.bin / "kube-scheduler", common, "scheduler")
        self.fleet = Fleet(self.plane)
        self.stack.enter_context(repeating(self.fleet.step, 0.5))
        self.plane.stock_chart()
        # Budgets are shares of the fleet, so there must be enough of it for every story at once.
        for n in range(200):
            labels = {"pool": "shared", "scraper": "main", "topology.kubernetes.io/zone": "zone"}
            self.fleet.add_node(f"node-{n:03}", labels)
        for n in range(900):
            manifest = pooled(workload("default", f"other-{n}", "other:v1", 3 * (n < 70)), "shared", "main")
            self.plane.call("POST", "apis/apps/v1/namespaces/default/deployments", manifest)

    def start_galewatch(self, port):
        policy, url = self.folder / "policy.yaml", self.plane.actuator_url
        policy.write_bytes(default_policy_text().replace(b"within_s: 900", b"within_s: %d" % self.window_s))
        self.cluster = Cluster(self.folder / "cluster")
        options = f"--nodes 5 --base-port {port} --from {url} --actuator {url} --policy {policy}"
        pager = f"--pager=http://{serve(self.paged)}/page"
        command = [sys.executable, "-m", "galewatch", "init", self.cluster.folder, *options.split(), pager]
        subprocess.run(command, check=True, capture_output=True)
        for name in self.cluster.names:
            self.cluster.start(name)
            self.stack.callback(self.cluster.kill, name)
        self.cluster.wait_ready()
        for name in self.cluster.names:  # A port that another program took would answer in its place.
            self.cluster.process(name, "gateway")

    def start_prometheus(self, name):
        (self.folder / f"{name}.yml").write_text(yaml.safe_dump(prometheus_config(self, *SERVERS[name])))
        options = f"--config.file={name}.yml --storage.tsdb.path={name}.data"
        options += f" --web.listen-address=127.0.0.1:{next(self.ports)}"
        self.servers[name] = self.run(conda("prometheus-conda", "prometheus") / "prometheus", options, name)

    def restart_prometheus(self):
        self.servers["flaky"].terminate()
        self.servers["ha-0"].kill()
        time.sleep(15)
        for name in "flaky", "ha-0":
            self.servers[name].kill()
            self.servers[name].wait()
            self.start_prometheus(name)

    def paged(self, _, body):
        self.note_page(json.loads(body), "pager")
        return ""

    def note_page(self, page, by):
        text = json.dumps([by, page["key"], page["summary"], page.get("details")])
        self.pages.setdefault(text, time.time())

    def look(self):
        self.decisions = self.cluster.decisions()
        for page in self.cluster.json("GET", "/v1/overview")["pages"]:
            self.note_page(page, "status")


def pooled(manifest, pool, scraper):
    template = manifest["spec"]["template"]
    template["metadata"]["labels"]["scraper"] = scraper
    template["spec"] |= {"nodeSelector": {"pool": pool}, "terminationGracePeriodSeconds": 30}
    return manifest


class Story:
    """A namespace, and perhaps some nodes, that bear the story's name."""

    def __init__(self, week, plot, scraper):
        self.week, self.plane, self.fleet, self.plot, self.scraper = (
            week,
            week.plane,
            week.fleet,
            plot,
            scraper,
        )
        self.name = f"{plot.__name__.replace('_', '-')}-{scraper}"
        self.is_mine = re.compile(rf"(?<![\w-]){self.name}(?!\w)").search
        self.pool, self.lines, self.faults = "shared", [], []
        self.settle_s = 12 + 4 * week.scrape_s + 40 * (scraper in ("flaky", "rules"))
        """Long enough for a run of samples to come in."""

    def say(self, *words):
        self.lines.append((time.time(), " ".join(map(str, words))))

    def kubectl(self, words):
        self.say("kubectl", words)
        self.plane.kubectl(*words.split(), "-n", self.name)

    def apply(self, tag, replicas=4, kind="Deployment", name="web", mode="", pod=(), meta=(), **spec):
        self.say("apply", kind, name, tag, replicas, mode, spec)
        manifest = workload(self.name, name, f"web:{tag}", replicas, kind, **dict(meta))
        template = pooled(manifest, self.pool, self.scraper)["spec"]["template"]["spec"]
        template["containers"][0]["env"] = [{"name": "MODE", "value": mode or "usual"}]
        template.update(pod)
        manifest["spec"] |= spec
        options = "--server-side", "--force-conflicts", "--filename=-"
        self.plane.kubectl("apply", *options, stdin=json.dumps(manifest))

    def helm(self, words, major=4):
        self.say("helm", words)
        self.plane.helm(major, *words.split(), "-n", self.name)

    def release(self, tag, major=4, more=""):
        values = f"image.tag={tag},replicaCount=4,podLabels.scraper={self.scraper},nodeSelector.pool=shared"
        self.helm(f"upgrade --install web {self.plane.stock_chart()} --set={values}{more}", major)

    def order(self, verb, target=None):
        self.say(verb, target)
        self.week.cluster.json("POST", f"/v1/{verb}", {"target": target or f"{self.name}/web"})

    def nodes(self, count, first=0, **labels):
        self.pool = self.name
        labels = {"pool": self.name, "scraper": self.scraper, "topology.kubernetes.io/zone": "zone"} | labels
        names = [f"{self.name}-n{n}" for n in range(first, first + count)]
        for name in names:
            self.say("add node", name)
            self.fleet.add_node(name, labels)
        return names

    def reads(self, node, value):
        self.say(node, "reads", value)
        self.fleet.readings[node] = value

    def also(self, words):
        self.say("pods change their behaviour")
        self.fleet.extra[self.name] = words

    def pods(self):
        live = (pod for pod in self.fleet.within(self.name) if pod["status"]["phase"] != "Failed")
        return sorted((pod for pod in live if "deletionTimestamp" not in pod["metadata"]), key=name_of)

    def until(self, check, what, timeout_s=120):
        deadline = time.time() + timeout_s + 2 * self.settle_s
        while not check():
            assert time.time() < deadline, f"waited in vain for {what}"
            time.sleep(0.5)
        self.say("saw", what)

    def has(self, tag, count):
        """Waits for so many ready pods with the tag."""
        self.until(
            lambda: sum(tag_of(p) == tag and is_ready(p) for p in self.pods()) >= count, f"{count} {tag}"
        )

    def runs(self, tag, count=4):
        self.until(lambda: [(tag_of(p), is_ready(p)) for p in self.pods()] == [(tag, True)] * count, tag)

    def settle(self):
        time.sleep(self.settle_s)

    def begin(self, replicas=4, **spec):
        self.apply("v1", replicas, **spec)
        self.runs("v1", replicas)
        self.settle()

    def acts(self):
        taken = (one["action"] for one in self.week.decisions if one["outcome"] == "act")
        return [
            act["params"].get("to") or act["kind"].split("_")[0]
            for act in taken
            if self.is_mine(act["target"])
        ]

    def pages(self):
        return [text for text in list(self.week.pages) if self.is_mine(text)]

    def acted(self, count=1):
        self.until(lambda: len(self.acts()) >= count, f"action {count}")

    def heard(self):
        self.until(lambda: self.acts() or self.pages(), "an action or a page")

    def paged(self):
        self.until(self.pages, "a page")

    def live(self):
        """A plot returns its actions (a rollback as its `to`) and whether it pages. None allows either."""
        self.plane.call("POST", "api/v1/namespaces", {"metadata": {"name": self.name}})
        try:
            acts, pages = self.plot(self)
            time.sleep(135)  # Past the limit for silence, so that false pages show.
            assert acts in (None, self.acts()), f"expected the actions {acts}"
            assert pages in (None, bool(self.pages())), "expected a page" if pages else "expected no page"
            verdict = "right"
        except AssertionError as error:
            verdict = f"WRONG ({error})"
        keys = sorted({json.loads(text)[1] for text in self.pages()})
        print(f"{verdict} {self.name} {self.acts()} {keys}\n", end="", flush=True)
        lines = self.lines + [(self.week.pages[text], f"PAGE {text}") for text in self.pages()]
        text = [f"{at % 10000:7.1f} {line}" for at, line in sorted(lines)]
        text += [json.dumps(one) for one in self.week.decisions if self.is_mine(one["subject"])]
        (self.week.folder / "stories" / self.name).write_text("\n".join([*text, verdict, ""]))
        return verdict == "right"


def tag_of(pod):
    return pod["spec"]["containers"][0]["image"].split(":")[-1]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("stories", nargs="*")
    parser.add_argument("--scrape", type=int, default=5)
    parser.add_argument("--window", type=int, default=900, help="how long a deploy can be rolled back")
    parser.add_argument("--base-port", type=int, default=6000)
    options = parser.parse_intermixed_args()
    with ExitStack() as stack:
        week = Week(options, stack)
        chosen = [
            Story(week, plot, scraper)
            for plot, scrapers in stories.ALL.items()
            for scraper in scrapers
            if not options.stories or {plot.__name__, scraper} & {*options.stories}
        ]
        print(len(chosen), "stories", flush=True)
        with ThreadPoolExecutor(len(chosen)) as pool:
            lives = []
            for story in chosen:
                lives.append(pool.submit(story.live))
                time.sleep(0.3)
        for text in week.pages:
            if not any(story.is_mine(text) for story in chosen):
                print("A page of no story's:", text)
        return all(life.result() for life in lives)


if __name__ == "__main__":
    sys.exit(not main())
