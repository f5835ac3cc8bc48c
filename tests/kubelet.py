"""Stands in for the scheduler and the kubelets of a test's control plane, and makes workloads for it."""

import itertools
import threading
import time
from collections import Counter
from contextlib import contextmanager

_addresses = itertools.count(1)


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


def images_of(pod_or_template):
    return " ".join(container["image"] for container in pod_or_template["spec"]["containers"])


def serving(plane, namespace):
    return [
        pod
        for pod in pods_in(plane, namespace)
        if pod["status"]["phase"] == "Running" and "deletionTimestamp" not in pod["metadata"]
    ]


@contextmanager
def running_pods(plane, namespace, nodes, every_s=0.2, ending_s=0, unbound_s=0):
    """Binds each new pod to the emptiest of the nodes, makes it ready a step later, and ends deleted ones.

    An image with `missing` in its name is never pulled, and one with `unready` runs but is never ready.
    With `unbound_s`, one pod's deletion and the next one's binding cannot share a patch by luck.
    """

    first_seen = {}

    def has_waited(pod, state, seconds):
        return (
            time.monotonic()
            >= first_seen.setdefault((pod["metadata"]["uid"], state), time.monotonic()) + seconds
        )

    def step():
        pods = pods_in(plane, namespace)
        load = Counter(pod["spec"].get("nodeName") for pod in pods)
        for pod in pods:
            name = pod["metadata"]["name"]
            path = f"api/v1/namespaces/{namespace}/pods/{name}"
            if "deletionTimestamp" in pod["metadata"]:
                if not has_waited(pod, "deleted", ending_s):
                    continue
                plane.call(
                    "DELETE",
                    path,
                    {"gracePeriodSeconds": 0, "preconditions": {"uid": pod["metadata"]["uid"]}},
                )
            elif "nodeName" not in pod["spec"]:
                if not has_waited(pod, "unbound", unbound_s):
                    continue
                load[node := min(nodes, key=load.__getitem__)] += 1
                plane.call("POST", f"{path}/binding", {"metadata": {"name": name}, "target": {"name": node}})
            elif pod["status"]["phase"] == "Pending" and "missing" not in images_of(pod):
                now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
                ready = [
                    {
                        "type": "Ready",
                        "status": str("unready" not in images_of(pod)),
                        "lastTransitionTime": now,
                    }
                ]
                ip = "192.0.{}.{}".format(*divmod(next(_addresses) + 512, 256))
                status = {"phase": "Running", "conditions": ready, "podIP": ip}
                plane.call("PATCH", f"{path}/status", {"status": status})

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
