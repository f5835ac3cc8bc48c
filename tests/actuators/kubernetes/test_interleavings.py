"""Seeded runs in which machines' requests interleave with people's edits, and answers are lost."""

import asyncio
import random
from collections import Counter
from dataclasses import replace

import pytest

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes import PROTECTED_LABEL
from galewatch.actuators.kubernetes.api import ApiError, Unreachable
from tests.actuators.kubernetes.fake import NOW, READY, FakeServer
from tests.actuators.kubernetes.scene import action

SCALERS = "horizontalpodautoscalers"
ENDS = Outcome.DONE, Outcome.FAILED, Outcome.OVERRULED, Outcome.REFUSED, Outcome.CANNOT_SETTLE


class Stormy(FakeServer):
    def __init__(self, seed):
        super().__init__("a", "b", "c")
        self.seed, self.random = seed, random.Random(seed)

    async def carry(self, method, path, deliver):
        for _ in range(self.random.choice([0, 1, 2, 30])):
            await asyncio.sleep(0)
        self.meddle(path)
        if self.random.random() > (0.02 if method == "GET" else 0.25):
            return deliver()
        if self.random.random() < 0.7:
            deliver()
        raise self.random.choice([Unreachable("lost"), *(ApiError(code, b"") for code in (403, 409, 503))])

    async def run(self, attempt, rounds):
        """As executors do. Returns how it ended, if it has."""
        verb = self.actuator.execute
        for _ in range(rounds):
            outcome, verb = (await verb(attempt)).outcome, self.actuator.settle
            if outcome in ENDS:
                return outcome
            if outcome is Outcome.VOID:
                await self.actuator.execute(attempt)  # A machine that was paused with the call in hand.
                attempt, verb = replace(attempt, attempt=attempt.attempt + 1), self.actuator.execute
        return None


class Evicting(Stormy):
    def meddle(self, path):
        if self.random.random() < (0.3 if path.endswith("eviction") else 0.01):
            name = self.random.choice(self.all("pods"))["metadata"]["name"]
            pod, deed = self.edit("pods", name), self.random.choice(["protect", "orphan", "replace"])
            if deed == "protect":
                pod["metadata"]["labels"][PROTECTED_LABEL] = "true"
            elif deed == "orphan":
                pod["metadata"]["ownerReferences"] = []
            else:
                self.add_pod(name, pod["spec"]["nodeName"], NOW + 5)

    def evict(self, pod):
        metadata, is_drained = pod["metadata"], self.objects["nodes", pod["spec"]["nodeName"]]["spec"]
        super().evict(pod)
        assert metadata["ownerReferences"] and PROTECTED_LABEL not in metadata["labels"], self.seed
        assert is_drained or metadata["uid"] == self.meant, self.seed
        assert any(one["status"] == READY for one in self.all("pods")), self.seed


async def evict_in_a_storm(seed):
    server = Evicting(seed)
    server.add_set("db", "a", "b", *server.random.choices("abc", k=server.random.randrange(2)))
    server.meant = server.objects["pods", "db-1"]["metadata"]["uid"]
    delete = replace(action("delete_pod", "shop/db", instance="db-1", host="b"), decided_at=NOW)
    pair = action("drain_host", "a"), server.random.choice([delete, action("drain_host", "b")])
    ends = await asyncio.gather(*(server.run(one, 10) for one in pair))
    for one, end in zip(pair, ends, strict=True):
        found = server.objects[("statefulsets", "db") if one is delete else ("nodes", one.target)]
        assert not (end is Outcome.REFUSED and found["spec"].get("taints")), seed
        assert not (end and "galewatch.io/evicting" in str(found["metadata"])), seed
    return bool(server.evicted)


@pytest.mark.parametrize("first", [0, 200])
def test_no_eviction_takes_a_pod_that_must_stay(first):
    assert sum(asyncio.run(evict_in_a_storm(seed)) for seed in range(first, first + 200)) > 100


class Scaling(Stormy):
    edits = 0

    def meddle(self, path):
        if self.random.random() < 0.08 and not self.objects.pop((SCALERS, "db"), None):
            self.add_autoscaler("db", 3)
        if self.random.random() < 0.01:
            self.edit("statefulsets", "db")["spec"]["replicas"] = 0

    def put(self, plural, name, body):
        before = self.objects[plural, name]["spec"]
        assert before == body["spec"] or before.get("replicas") != 0, self.seed
        self.edits += before != body["spec"]
        super().put(plural, name, body)


@pytest.mark.parametrize("first", [0, 200])
def test_a_scale_is_made_once_and_is_called_refused_only_if_it_was_not(first):
    ends = Counter()
    for seed in range(first, first + 200):
        server = Scaling(seed)
        server.add_set("db", "a", "b")
        for _ in range(2):
            server.edits = 0
            end = asyncio.run(server.run(action("scale", "shop/db", by=2, max=20), 20))
            assert server.edits in {Outcome.DONE: [1], Outcome.REFUSED: [0]}.get(end, [0, 1]), seed
            ends[end] += 1
    assert ends[Outcome.DONE] > 200 and not ends[None]
