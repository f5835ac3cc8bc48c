"""An API server in memory, with no controllers, for tests that choose the order of every request."""

import asyncio
import contextlib
import copy
import itertools
import json
from datetime import UTC, datetime

from galewatch.actuators.kubernetes.actuator import Kubernetes
from galewatch.actuators.kubernetes.api import Api, ApiError, ListPage, _PageMetadata
from tests.kubelet import workload

NOW = 1_799_000_000
READY = {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}


class FakeApi(Api):
    def __init__(self, server):
        self._server, self.default_namespace = server, "shop"
        self.may_have_written, self._server_ahead_s = False, 0

    async def page(self, path, shape, **query):
        items = await self._call("GET", path, query)
        newest = max((int(one["metadata"]["resourceVersion"]) for one in items), default=0)
        return ListPage(_PageMetadata(str(newest)), items)

    async def _call(self, method, path, query, body=None):
        self.may_have_written |= method != "GET"
        body = copy.deepcopy(body)
        return await self._server.carry(method, path, lambda: self._server.answer(method, path, query, body))


class FakeServer:
    """It has the one namespace `shop`. `carry` is the network, which a test may replace."""

    def __init__(self, *nodes):
        self.objects, self.evicted, self._versions = {}, [], itertools.count(1)
        self.actuator = Kubernetes(None)
        self.actuator._connector = self
        self.add("namespaces", "shop")
        for node in nodes:
            self.add("nodes", node, spec={})

    @contextlib.asynccontextmanager
    async def session(self):
        yield FakeApi(self)

    async def carry(self, method, path, deliver):
        return deliver()

    def ask(self, verb, *arguments):
        return asyncio.run(getattr(self.actuator, verb)(*arguments))

    def add(self, plural, name, made=NOW - 100, owner=None, **parts):
        version, stamp = str(next(self._versions)), datetime.fromtimestamp(made, UTC).isoformat()
        metadata = {"name": name, "namespace": "shop", "uid": f"uid-{version}", "labels": {}, "generation": 1}
        metadata |= {"resourceVersion": version, "creationTimestamp": stamp}
        if owner:
            reference = {field: owner["metadata"][field] for field in ("name", "uid")}
            reference |= {"apiVersion": "apps/v1", "kind": owner["kind"], "controller": True}
            metadata["ownerReferences"] = [reference]
        self.objects[plural, name] = copy.deepcopy(parts) | {"metadata": metadata}
        return self.objects[plural, name]

    def add_set(self, name, *nodes, made=NOW - 100):
        """A StatefulSet with a ready pod on each node. Its status has yet to count them."""
        manifest = workload("shop", name, "app:v1", len(nodes), "StatefulSet")
        manifest["spec"]["updateStrategy"] = {"type": "RollingUpdate"}
        self.add("statefulsets", name, made, status={"replicas": 0}, **manifest)
        for number, node in enumerate(nodes):
            self.add_pod(f"{name}-{number}", node, made)

    def add_pod(self, name, node, made):
        owner = self.objects["statefulsets", name.rpartition("-")[0]]
        self.add("pods", name, made, owner, spec={"nodeName": node, "restartPolicy": "Always"}, status=READY)

    def add_autoscaler(self, name, most):
        spec = {"maxReplicas": most, "scaleTargetRef": {"kind": "StatefulSet", "name": name}}
        self.add("horizontalpodautoscalers", name, spec=spec)

    def edit(self, plural, name):
        """The stored object, for a person to change."""
        self.objects[plural, name]["metadata"]["resourceVersion"] = str(next(self._versions))
        return self.objects[plural, name]

    def all(self, plural):
        return [one for (its, _), one in self.objects.items() if its == plural]

    def answer(self, method, path, query, body):
        steps = path.replace("namespaces/shop/", "").split("/")
        plural, *rest = steps[2 if steps[0] == "api" else 3 :]
        if method == "GET" and not rest:
            return copy.deepcopy([one for one in self.all(plural) if _is_selected(one, query)])
        if not rest:
            name = body["metadata"]["name"]
            if (plural, name) in self.objects:
                raise ApiError(409, b"")
            body["metadata"] = self.add(plural, name)["metadata"] | body["metadata"]
            return self.put(plural, name, body)
        if (found := self.objects.get((plural, rest[0]))) is None:
            raise ApiError(404, json.dumps({"details": {"name": rest[0]}}).encode())
        if method == "GET":
            return copy.deepcopy(found)
        asked = body["metadata"] if method == "PUT" else body["deleteOptions"]["preconditions"]
        if any(asked[name] != found["metadata"][name] for name in asked.keys() & {"uid", "resourceVersion"}):
            raise ApiError(409, b"")
        return self.put(plural, rest[0], body) if method == "PUT" else self.evict(found)

    def put(self, plural, name, body):
        self.objects[plural, name] = copy.deepcopy(body)
        self.edit(plural, name)

    def evict(self, pod):
        self.evicted.append(pod["metadata"]["name"])
        del self.objects["pods", pod["metadata"]["name"]]


def _is_selected(one, query):
    """By name and node. The actuator's other selectors only shorten lists."""
    fields = {"metadata.name": one["metadata"]["name"], "spec.nodeName": one.get("spec", {}).get("nodeName")}
    terms = (term.partition("=") for term in query.get("fieldSelector", "").split(","))
    return all(fields.get(name, value) == value for name, _, value in terms)
