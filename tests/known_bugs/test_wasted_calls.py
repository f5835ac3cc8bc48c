"""The agent's own requests use up the capacity of an outside system."""

from collections import Counter
from pathlib import Path

import yaml

from galewatch.actuators.base import ActuatorReply, Outcome
from galewatch.actuators.kubernetes.api import ApiError
from galewatch.gate.records import pack_record
from galewatch.gate.work import ExecutorWork
from galewatch.ingest.scrape_dates import Query
from galewatch.log.entries import Kind
from tests.actuators.kubernetes.fake import FakeServer
from tests.actuators.kubernetes.scene import action
from tests.cluster import small_inventory
from tests.executor.test_core import Scene
from tests.gate.rig import ACTUATOR, Rig
from tests.known_bugs.staging import given, with_control

CALLS_PER_S, STORM, STORM_S = 2, 100, 40
CRASH_LOOP = Path(__file__).parents[2] / "examples/runbooks/crash-loop.yaml"


@with_control("is_limited", False, True, "3033: each action retries and asks `settle` by itself")
def test_3033_a_rate_limited_actuator_is_not_flooded(is_limited):
    rig, executor = Rig(inventory=small_inventory(1000)), Scene.executor(0)
    for number in range(STORM):
        given(rig.request("drain_host", f"h{10 * number + 5}").outcome == "act")
    ran, calls_by_second = set(), Counter()

    def answer(call, second):
        """Answers as a correct webhook does, behind a gateway that gives 429 to calls over its limit."""
        calls_by_second[second] += 1
        if is_limited and calls_by_second[second] > CALLS_PER_S:
            return Outcome.DEFERRED if call.verb == "execute" else Outcome.LOST
        if call.verb == "execute":
            ran.add(call.attempt.id)
        return Outcome.DONE if call.attempt.id in ran else Outcome.VOID

    for tenth in range(10 * STORM_S):
        now, index, acts = tenth / 10, len(rig.entries), list(rig.acts.values())
        work = ExecutorWork(
            index, index, False, acts, {"actuator": ACTUATOR}, 0, [0], 1, time=rig.gate.clock.time
        )
        executor.see(work, now)
        steps, calls = executor.step(now, {ACTUATOR})
        for step in steps:
            rig.take(rig.gate.apply([rig.entry(Kind.RECORD, pack_record(step))]))
        rig.take(rig.gate.apply([rig.entry(Kind.TICK)]))
        for call in calls:
            outcome = answer(call, int(now)) if executor.still_wants(call) else Outcome.UNSENT
            executor.learn(call, ActuatorReply(outcome), now)
    given(ran)
    assert calls_by_second.total() < 10 * CALLS_PER_S * STORM_S
    assert len(ran) >= CALLS_PER_S * STORM_S / 3


@with_control("is_recorded", True, False, "3039: each question about dates reads the query's series again")
def test_3039_dating_a_shipped_query_at_most_triples_what_it_reads(is_recorded):
    """Selectors stand for the server's work, since its seconds vary with the host."""
    signals = yaml.safe_load(CRASH_LOOP.read_text())["signals"]
    written = "kube_pod:backing_off" if is_recorded else signals["backing_off"]["query"]
    sent = " or ".join(Query(written, every_s=15, unknown_after_s=120, scrape_s=None).parts())
    given(written.count("kube_pod"))
    assert sent.count("kube_pod") <= 3 * written.count("kube_pod")


@with_control("changes", False, True, "3040: an eviction that gets 409 has spent the disruption budget")
def test_3040_a_pod_that_is_annotated_just_before_its_eviction_is_soon_evicted(changes):
    async def charge_the_budget(method, path, deliver):
        """The API server charges a budget before it checks an eviction's preconditions."""
        if path.endswith("/eviction"):
            if charged:
                raise ApiError(429, b'{"message": "It would violate the pod\'s disruption budget."}')
            charged.append(path)
            if changes:
                server.edit("pods", "db-0")["metadata"]["annotations"] = {"example.com/seen": "yes"}
        return deliver()

    server, drain, charged = FakeServer("a", "b"), action("drain_host", "a"), []
    server.add_set("db", "a", "b")
    server.carry = charge_the_budget
    for verb in "execute", "settle", "settle", "settle":
        server.ask(verb, drain)
    given(charged)
    assert server.evicted == ["db-0"]
