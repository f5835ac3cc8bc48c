"""Objects for discovery to find, a stand-in for the scheduler and kubelets, and views of a cluster."""

import itertools
import subprocess
import sys
import threading
from collections import Counter
from contextlib import contextmanager


def workload(namespace, name, image, replicas, kind="Deployment", **metadata):
    container = {"name": "app", "image": image, "ports": [{"containerPort": 8080}]}
    spec = {"terminationGracePeriodSeconds": 0, "containers": [container]}
    template = {"metadata": {"labels": {"app": name}}, "spec": spec}
    return {
        "apiVersion": "apps/v1",
        "kind": kind,
        "metadata": {"name": name, "namespace": namespace, **metadata},
        "spec": {"replicas": replicas, "selector": {"matchLabels": {"app": name}}, "template": template},
    }


def pods_in(plane, namespace):
    return plane.call("GET", f"api/v1/namespaces/{namespace}/pods")["items"]


@contextmanager
def scheduling(plane, namespace, nodes, every_s=0.3):
    """Binds each new pod to the next node that has none, and makes it ready, a step apart.

    It first lets a pod wait, or one's deletion and the next one's binding could share a patch by luck.
    """
    turns, numbers = itertools.cycle(nodes), itertools.count(1)

    sightings = Counter()

    def step():
        pods = pods_in(plane, namespace)
        busy = {pod["spec"].get("nodeName") for pod in pods}
        for pod in pods:
            name = pod["metadata"]["name"]
            path = f"api/v1/namespaces/{namespace}/pods/{name}"
            sightings[name] += 1
            if sightings[name] <= 2:
                continue
            if "nodeName" not in pod["spec"]:
                busy.add(node := next(node for node in turns if node not in busy))
                plane.call("POST", f"{path}/binding", {"metadata": {"name": name}, "target": {"name": node}})
            elif pod["status"]["phase"] == "Pending":
                ready, ip = (
                    [{"type": "Ready", "status": "True"}],
                    "10.1.{}.{}".format(*divmod(next(numbers), 256)),
                )
                plane.call(
                    "PATCH",
                    f"{path}/status",
                    {"status": {"phase": "Running", "conditions": ready, "podIP": ip}},
                )

    with repeating(step, every_s):
        yield


@contextmanager
def repeating(step, every_s):
    stop = threading.Event()

    def run():
        while not stop.wait(every_s):
            step()

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
        assert thread.is_alive()
    finally:
        stop.set()
        thread.join()


def galewatch(*words):
    return subprocess.run(
        [sys.executable, "-m", "galewatch", *map(str, words)], capture_output=True, text=True
    )


def listed(cluster, section):
    return {item["id"]: item for item in cluster.json("GET", "/v1/inventory")[section]}


def logged(cluster, kind):
    return [entry for entry in cluster.lines("/v1/log?limit=100000") if entry["type"] == kind]


def follower(cluster):
    return cluster.json("GET", "/v1/controls")["follower"]


def troubles(cluster):
    return {
        each["key"]: each["summary"] for name in cluster.running for each in cluster.status(name)["troubles"]
    }
