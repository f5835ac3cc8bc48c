"""A compressed week on a real API server, with Helm and a real Prometheus. It takes about six minutes.

    python -m experiments.kubernetes_week.week [STORY ...]

Each story has a namespace of its own, and all run at once. A story returns the kinds of action that it should
have led to, and whether a person should have been paged about it. Pods do not really run: an exporter answers
for them all. A pod fails 40% of its requests if its spec has `bad` in it.
"""

import json
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from galewatch.cluster.config import ReasonerSettings
from galewatch.policy.parse import default_policy_text
from tests.cluster import running_cluster
from tests.discovery.scene import follower, galewatch, listed
from tests.kubelet import images_of, pods_in, repeating, running_pods, serving, workload
from tests.kubernetes import control_plane
from tests.monitoring import prometheus
from tests.programs import eventually

NODES = [f"node-{n:02}" for n in range(20)]
SCRAPED_S = 12
"""Prometheus takes up new targets every five seconds."""
PAGED_S = 80
WINDOW_S = 100
"""In place of the 15 minutes for which a deploy can be rolled back."""
ENDING_S = 10
"""A deleted pod goes on answering for this long."""
ROLLBACK = ["rollback_deploy"]


class Week:
    def __init__(self, plane, cluster):
        self.plane, self.cluster = plane, cluster
        self.metrics, self.faulty, self.surging, self.pages = {}, set(), set(), {}

    def look(self):
        """Works out each target's labels and what it answers, and notes the pages."""
        metrics = {}
        for pod in self.plane.call("GET", "api/v1/pods")["items"]:
            if ip := pod["status"].get("podIP"):
                name, node = pod["metadata"]["name"], pod["spec"]["nodeName"]
                labels = {"instance": f"{ip}:8080", "namespace": pod["metadata"]["namespace"], "pod": name}
                fails = "bad" in json.dumps(pod["spec"]) or labels["namespace"] in self.faulty
                metrics[ip] = labels | {"node": node}, f"error_rate {0.4 if fails else 0.001}"
        for node in self.plane.call("GET", "api/v1/nodes")["items"]:
            if node["status"]["conditions"][0]["status"] == "True":
                name = node["metadata"]["name"]
                errors = 50 * (f"node {name}" in self.faulty)
                metrics[name] = {"instance": f"{name}:9100"}, f"hw_errors {errors}"
        metrics["quota"] = {"instance": "quota", "tenant": "throttled"}, f"quota_used {2 * len(self.surging)}"
        self.metrics = metrics
        for page in self.cluster.json("GET", "/v1/overview", on=self.survivor)["pages"]:
            self.pages[page["key"], page["summary"]] = json.dumps(page)

    def answer(self, path):
        if path != "/targets":
            return (found := self.metrics.get(path[1:])) and found[1] + "\n"
        return json.dumps(
            [
                {"targets": [self.address], "labels": labels | {"__metrics_path__": f"/{key}"}}
                for key, (labels, _) in self.metrics.items()
            ]
        )

    def acts(self, name):
        acts = (one["action"] for one in self.cluster.decisions(on=self.survivor) if one["outcome"] == "act")
        return [act for act in acts if act["target"].split("/")[0] == name]


class Story:
    def __init__(self, week, name):
        self.week, self.plane, self.name = week, week.plane, name

    def kubectl(self, *words):
        self.plane.kubectl(*words, "-n", self.name)

    def apply(self, tag, replicas=4, kind="Deployment", env="1", **spec):
        manifest = workload(self.name, "web", f"web:{tag}", replicas, kind)
        manifest["spec"]["template"]["spec"]["terminationGracePeriodSeconds"] = 30
        manifest["spec"] |= {"minReadySeconds": 4} | spec
        manifest["spec"]["template"]["spec"]["containers"][0]["env"] = [{"name": "POOL", "value": env}]
        self.plane.kubectl("apply", "--server-side", "--filename=-", stdin=json.dumps(manifest))

    def helm(self, major, tag):
        options = f"--set=image.tag={tag},replicaCount=4"
        self.plane.helm(
            major, "upgrade", "--install", "web", self.plane.stock_chart(), "-n", self.name, options
        )

    def runs(self, tag, count=4, then_s=SCRAPED_S):
        def has_rolled_out():
            tags = [images_of(pod).split(":")[1] for pod in serving(self.plane, self.name)]
            return tags == [tag] * count and len(pods_in(self.plane, self.name)) == count

        eventually(has_rolled_out, f"{self.name} to run {tag}", 150)
        time.sleep(then_s)

    def begin(self, replicas=4, **spec):
        self.apply("v1", replicas, **spec)
        self.runs("v1", replicas)

    def acted(self, count=1):
        try:
            eventually(lambda: len(self.week.acts(self.name)) >= count, f"an action on {self.name}", 70)
        except AssertionError:
            print(galewatch("why", f"{self.name}/web", "-c", self.week.cluster.folder).stdout)
            raise

    def order(self, path):
        self.week.cluster.json("POST", path, {"target": f"{self.name}/web"}, on=self.week.survivor)


def good(s):
    for tag in "v1", "v2", "v3":
        s.helm(4, tag)
        s.runs(tag)
    return [], False


def autoscaled(s):
    s.begin()
    s.apply("v2")
    for replicas in 12, 2, 9, 0, 4:
        time.sleep(6)
        s.apply("v2", replicas)
    s.runs("v2")
    s.kubectl("rollout", "restart", "deployment/web")
    return [], False


def helm4(s, major=4):
    s.helm(major, "v1")
    s.runs("v1")
    s.helm(major, "bad")
    s.acted()
    s.runs("v1")
    s.helm(major, "fix")
    s.runs("fix", then_s=25)
    s.helm(major, "bad2")
    s.acted(2)
    s.runs("fix")
    return ROLLBACK * 2, False


def helm3(s):
    return helm4(s, 3)


def configured(s):
    s.begin()
    s.apply("v1", env="bad")
    s.acted()
    eventually(
        lambda: "bad" not in json.dumps([pod["spec"] for pod in pods_in(s.plane, s.name)]), "the old setting"
    )
    return ROLLBACK, False


def stateful(s):
    s.begin(kind="StatefulSet")
    s.apply("bad", kind="StatefulSet")
    s.acted()
    s.runs("v1")
    s.apply("fix", kind="StatefulSet")
    s.runs("fix")
    return ROLLBACK, False


def stuck(s):
    s.begin()
    s.apply("missing", progressDeadlineSeconds=20)
    time.sleep(40)
    s.apply("fix")
    s.runs("fix")
    return [], True


def recreated(s):
    recreate = {"strategy": {"type": "Recreate"}}
    s.begin(**recreate)
    s.apply("missing", **recreate)
    time.sleep(10)
    s.apply("bad", **recreate)
    s.acted()
    s.runs("v1")
    return ROLLBACK, False


def canary(s):
    one_by_one = {"strategy": {"rollingUpdate": {"maxSurge": 1, "maxUnavailable": 0}}}
    s.begin(8, **one_by_one)
    s.apply("bad", 8, **one_by_one)
    time.sleep(1)
    s.kubectl("rollout", "pause", "deployment/web")
    time.sleep(WINDOW_S + 20)
    s.kubectl("rollout", "resume", "deployment/web")
    s.acted()
    s.runs("v1", 8)
    return ROLLBACK, True


def unready(s):
    """The rollout is stuck on its first two pods, which fail their probes and their requests."""
    s.begin()
    s.apply("bad-unready")
    s.acted()
    s.runs("v1")
    return ROLLBACK, False


def aged(s):
    """Errors come long after a deploy, but just after it was scaled and restarted."""
    s.begin()
    s.apply("v2")
    s.runs("v2", then_s=WINDOW_S)
    s.apply("v2", 6)
    s.kubectl("rollout", "restart", "deployment/web")
    s.week.faulty.add(s.name)
    time.sleep(30)
    return [], False


def hotfix(s):
    s.begin()
    s.order("/v1/hold")
    s.apply("bad")
    s.runs("bad")
    s.apply("fix", strategy={"rollingUpdate": {"maxSurge": 1, "maxUnavailable": 0}}, minReadySeconds=20)
    time.sleep(1)
    s.order("/v1/release")
    s.runs("fix")
    return [], False


def undone(s):
    s.begin()
    s.order("/v1/hold")
    s.apply("bad")
    s.runs("bad")
    s.kubectl("rollout", "undo", "deployment/web")
    time.sleep(1)
    s.order("/v1/release")
    s.runs("v1")
    return [], False


def gitops(s):
    s.begin()
    s.apply("bad")
    s.acted()
    s.runs("v1")
    for _ in range(20):
        s.apply("bad")
        time.sleep(3)
    s.runs("bad")
    return ROLLBACK * 2, True


def selfheal(s):
    """The controller puts the bad version back while the rollback is still under way."""
    s.begin()
    s.apply("bad")
    s.acted()
    for _ in range(60):
        s.apply("bad")
        time.sleep(1)
    s.runs("bad")
    return ROLLBACK * 2, True  # The actuator declines the second, which casts a veto.


def single(s):
    s.begin(1)
    s.apply("bad", 1)
    s.acted()
    s.runs("v1", 1)
    return ROLLBACK, False


def throttled(s):
    s.begin()
    s.week.surging.add(s.name)
    s.acted()
    time.sleep(3)
    s.apply("v2", strategy={"rollingUpdate": {"maxSurge": 1, "maxUnavailable": 0}})
    s.runs("v2")
    s.week.surging.clear()
    s.acted(2)
    return ["throttle_tenant", "unthrottle_tenant"], False


def vanishing(s):
    """Its node, which has the story's name, dies and is then deleted."""
    s.begin()
    time.sleep(SCRAPED_S)
    conditions = [{"type": "Ready", "status": "Unknown"}]
    s.plane.call("PATCH", f"api/v1/nodes/{s.name}/status", {"status": {"conditions": conditions}})
    time.sleep(20)
    s.nodes.remove(s.name)
    s.plane.call("DELETE", f"api/v1/nodes/{s.name}")
    s.kubectl("delete", "pods", f"--field-selector=spec.nodeName={s.name}")
    s.runs("v1")
    return [], False


def reclaimed(s):
    """Its node is drained, and an autoscaler then deletes it."""
    s.begin()
    s.nodes.remove(s.name)
    s.week.faulty.add(f"node {s.name}")
    s.acted()
    time.sleep(10)
    s.plane.call("DELETE", f"api/v1/nodes/{s.name}")
    return ["drain_host"], False


ON_ITS_OWN_NODE = vanishing, reclaimed
STORIES = [
    *(good, autoscaled, helm4, helm3, configured, stateful, stuck, recreated, canary, hotfix, undone, gitops),
    *(unready, aged, selfheal, single, throttled, *ON_ITS_OWN_NODE),
]


def exporter(week):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            text = week.answer(self.path)
            self.send_response(200 if text else 404)
            self.send_header("Content-Type", "application/json" if self.path == "/targets" else "text/plain")
            self.end_headers()
            self.wfile.write((text or "").encode())

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.socket.listen(1024)
    server.handle_error = lambda *_: print("A scrape timed out")
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"127.0.0.1:{server.server_port}"


def live(folder, stories, stack):
    plane = stack.enter_context(control_plane(folder))
    plane.stock_chart()
    for node in NODES:
        plane.create_node(node)
    # At most a tenth of the services are rolled back in a quarter of an hour.
    plane.create(*(workload("default", f"idle-{n}", "idle:v1", 0) for n in range(150)))
    url, policy = plane.actuator_url, folder / "short-window.yaml"
    policy.write_bytes(default_policy_text().replace(b"within_s: 900", b"within_s: %d" % WINDOW_S))
    cluster = stack.enter_context(
        running_cluster(
            folder, actuator=url, reasoner=ReasonerSettings(), extra=["--from", url, "--policy", policy]
        )
    )
    week = Week(plane, cluster)
    first = eventually(lambda: follower(cluster), "a follower")
    week.survivor, week.address = next(name for name in cluster.running if name != first), exporter(week)
    write = {
        "url": cluster.access["urls"][week.survivor] + "/api/v1/write",
        "bearer_token": cluster.access["token"],
    }
    targets = {"url": f"http://{week.address}/targets", "refresh_interval": "1s"}
    config = {
        "global": {"scrape_interval": "2s"},
        "scrape_configs": [{"job_name": "all", "http_sd_configs": [targets]}],
        "remote_write": [write | {"queue_config": {"batch_send_deadline": "1s"}}],
    }
    stack.enter_context(prometheus(folder / "prometheus", config))
    stack.enter_context(repeating(week.look, 0.5))

    def tell(story):
        s = Story(week, story.__name__)
        s.nodes = [s.name] * (story in ON_ITS_OWN_NODE) + NODES[:]
        plane.kubectl("create", "namespace", s.name)
        if story in ON_ITS_OWN_NODE:
            plane.create_node(s.name)
        with running_pods(plane, s.name, s.nodes, 0.5, ENDING_S):
            expected = story(s)
            time.sleep(PAGED_S)
        return expected

    with ThreadPoolExecutor(len(stories)) as pool:
        told = {story.__name__: pool.submit(tell, story) for story in stories}
        time.sleep(32)
        cluster.kill(first)
        time.sleep(10)
        cluster.start(first)
    is_right = True
    for name, future in told.items():
        acts = week.acts(name)
        got = (
            [act["kind"] for act in acts],
            any(f"{name}/" in page or f" {name}" in page for page in week.pages.values()),
        )
        expected = future.exception() or future.result()
        is_right &= got == expected
        print(
            "right" if got == expected else f"WRONG: expected {expected!r}, got {got}:",
            name,
            [act["params"] for act in acts],
        )
    print("Pages:", *week.pages, f"{len(listed(cluster, 'services'))} services", sep="\n")
    return is_right


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        chosen = [story for story in STORIES if story.__name__ in sys.argv[1:]] or STORIES
        sys.exit(not live(Path(name), chosen, stack))
