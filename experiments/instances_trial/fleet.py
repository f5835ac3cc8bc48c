"""Kubelets and exporters for a control plane that has a real scheduler. No container runs.

A pod behaves as the words of its image tag and its variable `MODE` say:

    bad      fails 40% of its requests       missing  is never pulled
    unready  fails its probe                 idle     has an error ratio of 0/0
    crash    is never ready, nor scraped     flap     is up for 25 s, down for 20 s, and so on
    late     turns `bad` after 50 s          dies     turns into `crash` after 40 s
    cold     errs in its first two scrapes   rude     errs while it terminates
    oom20    is evicted after 20 s           slow     takes 25 s to be ready
    lingers  takes 28 s to end, and not 12
"""

import itertools
import json
import random
import re
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def words_of(pod):
    container = pod["spec"]["containers"][0]
    texts = [container["image"].split(":")[-1], *(one["value"] for one in container.get("env", ()))]
    return set(re.split(r"[-. ]", " ".join(texts)))


def name_of(pod):
    return f"{pod['metadata']['namespace']}/{pod['metadata']['name']}"


class Fleet:
    def __init__(self, plane):
        self.plane, self.pods, self.started, self.ended = plane, {}, {}, {}
        self.readings, self.dead, self.extra = {}, set(), {}
        """By node, a number or a function of nothing. Dead nodes. By namespace, more words for a pod."""
        self.scrapes, self.errors, self.addresses = Counter(), Counter(), itertools.count(1)
        self.pool = ThreadPoolExecutor(8)
        self.address = serve(self.answer)
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self):
        url = f"https://127.0.0.1:{self.plane.port}/api/v1/pods?watch=1&resourceVersion=0&timeoutSeconds=3600"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {self.plane.admin_token}"})
        for event in map(json.loads, self.plane._direct.open(request)):
            pod = event["object"]
            if event["type"] == "DELETED":
                self.pods.pop(pod["metadata"]["uid"], None)
            else:
                self.pods[pod["metadata"]["uid"]] = pod

    def within(self, namespace):
        return [pod for pod in list(self.pods.values()) if pod["metadata"]["namespace"] == namespace]

    def behaviour(self, pod):
        """Its words just now, and its age."""
        age = time.time() - self.started.get(pod["metadata"]["uid"], time.time())
        words = words_of(pod) | set(self.extra.get(pod["metadata"]["namespace"], lambda _: ())(pod))
        if ("flap" in words and age % 45 > 25) or ("dies" in words and age > 40):
            words.add("crash")
        if ("late" in words and age > 50) or ("rude" in words and "deletionTimestamp" in pod["metadata"]):
            words.add("bad")
        if age < (25 if "slow" in words else 2):
            words.add("unready")
        return words, age

    def step(self):
        list(self.pool.map(self.tend, list(self.pods.values())))

    def tend(self, pod):
        meta, now = pod["metadata"], time.time()
        uid, path = meta["uid"], f"api/v1/namespaces/{meta['namespace']}/pods/{meta['name']}"
        if pod["spec"].get("nodeName") in (None, *self.dead):
            return
        words, age = self.behaviour(pod)
        if "deletionTimestamp" in meta:
            ending_s = (28 if "lingers" in words else 12) * ("podIP" in pod["status"])
            if now > self.ended.setdefault(uid, now) + ending_s:
                self.plane.call("DELETE", path, {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}})
            return
        if "missing" in words or pod["status"]["phase"] == "Failed":
            return
        status = {"phase": "Running"}
        if uid not in self.started:
            self.started[uid] = now
            status["podIP"] = "198.18.{}.{}".format(*divmod(next(self.addresses), 256))
        if any(word.startswith("oom") and age > int(word[3:]) for word in words):
            status, words = {"phase": "Failed", "reason": "Evicted"}, {"crash"}
        ready = not words & {"unready", "crash"}
        if status != {"phase": pod["status"]["phase"]} or ready != is_ready(pod):
            status["conditions"] = [condition(str(ready))]
            self.plane.call("PATCH", f"{path}/status", {"status": status})

    def add_node(self, name, labels):
        room = {"cpu": "32", "memory": "128Gi", "pods": "110"}
        status = {"capacity": room, "allocatable": room, "conditions": [condition("True")]}
        status["addresses"] = [{"type": "Hostname", "address": name}]
        labels = {"kubernetes.io/hostname": name} | labels
        self.plane.call(
            "POST", "api/v1/nodes", {"metadata": {"name": name, "labels": labels}, "status": status}
        )
        self.plane.call("PATCH", f"api/v1/nodes/{name}", {"spec": {"taints": None}})

    def set_ready(self, node, ready):
        """As the node controller does, which also takes the node's pods out of service."""
        status = {"conditions": [condition("True" if ready else "Unknown")]}
        self.plane.call("PATCH", f"api/v1/nodes/{node}/status", {"status": status})
        taints = None if ready else [{"key": "node.kubernetes.io/unreachable", "effect": "NoSchedule"}]
        self.plane.call("PATCH", f"api/v1/nodes/{node}", {"spec": {"taints": taints}})
        for pod in list(self.pods.values()):
            if not ready and pod["spec"].get("nodeName") == node:
                path = "api/v1/namespaces/{}/pods/{}/status".format(*name_of(pod).split("/"))
                self.plane.call("PATCH", path, {"status": {"conditions": [condition("False")]}})

    def answer(self, path, _):
        _, kind, key = path.split("/")
        if kind == "node":
            reading = self.readings.get(key, 0)
            value = reading() if callable(reading) else reading
            return None if key in self.dead or value is None else f"hw_errors {value}\n"
        pod = self.pods.get(key)
        if not pod or pod["status"]["phase"] != "Running" or pod["spec"]["nodeName"] in self.dead:
            return None
        words, _ = self.behaviour(pod)
        if "crash" in words:
            return None
        self.scrapes[key] += 1
        if "idle" in words:
            return "error_rate NaN\n"
        if "bad" in words or ("cold" in words and self.scrapes[key] < 3):
            ratio = random.uniform(0.3, 0.5)
        else:
            spikes = self.scrapes[key] % 5 == 0 and random.random() < 0.05
            ratio = 0.1 if spikes else random.uniform(0, 0.01)
        self.errors[key] += ratio
        return f"error_rate {ratio}\nerrors_total {self.errors[key]}\nrequests_total {self.scrapes[key]}\n"


def condition(truth):
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    return {"type": "Ready", "status": truth, "lastTransitionTime": now}


def is_ready(pod):
    return any(c["type"] == "Ready" and c["status"] == "True" for c in pod["status"].get("conditions", ()))


def serve(answer):
    """Returns the address at which `answer(path, body)` gives a text, or None for a 503."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            text = answer(self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))))
            self.send_response(503 if text is None else 200)
            self.send_header("Content-Type", "text/plain")
            self.send_header("Content-Length", str(len(text or "")))
            self.end_headers()
            self.wfile.write((text or "").encode())

        do_POST = do_GET

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.socket.listen(1024)
    server.handle_error = lambda *_: None  # A Prometheus that is killed resets its connections.
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"127.0.0.1:{server.server_port}"
