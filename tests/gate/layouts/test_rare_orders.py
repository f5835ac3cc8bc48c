"""Orders of events that made layouts differ, and that few seeds bring about."""

import random

from galewatch.cluster.config import Machine
from galewatch.gate import records
from galewatch.log.entries import Kind
from tests.evidence.rationing import limit
from tests.gate.layouts.test_layouts import Stop, check_layouts, sections_of
from tests.gate.layouts.walk import POLICY, Recorder


def started(policy=POLICY):
    return Recorder(random.Random(0), policy)


def check(rig):
    rig.wait(0.02)
    check_layouts(rig, [Stop(len(rig.entries), rig.gate.digest, sections_of(rig.gate))], random.Random(5), 0)


def test_shards_are_gathered_into_one_just_after_a_machine_has_joined():
    rig = started()
    rig.record(records.Enlist([Machine("n6", "localhost", 1, 0, False)]))
    rig.configure(POLICY.replace(b"hw_errors: {of: host}", b"hw_errors: {of: instance}"))
    check(rig)


def test_a_kind_is_renamed_while_its_needs_wait_in_line(monkeypatch):
    limit(monkeypatch, "deployed", 0)
    rig = started()
    for service in "s0", "s1", "s2":
        rig.send("deploy", None, service=service, text="v2")
    rig.configure(POLICY.replace(b"rollback_deploy", b"revert"))
    check(rig)


def test_a_hosts_debt_passes_to_its_instances():
    rig = started()
    rig.fail("h1", "h2", "h3")
    rig.configure(POLICY.replace(b"spare: {signal: hw_errors", b"spare: {signal: latency_ms"))
    check(rig)


def test_several_vetoes_went_unwatched_in_a_halt():
    rig = started(None)
    rig.record(records.SetMode("drain_host", "approve"))
    for host in "h15", "h1":
        rig.fail(host)
        rig.vote("drain_host", host)
        rig.wait(0.02)
        rig.record(records.Approve(rig.last_act().id, False))
    for _ in range(4):
        rig.skip(Kind.EVENTS, b"not a frame", 3)
    rig.record(records.Stop(False))
    assert sum(key.startswith("unwatched") for key in rig.gate.memory.pages.listed) == 2
    check(rig)


def test_a_signal_is_dropped_while_a_verdict_on_it_awaits_its_turn(monkeypatch):
    for ration in "verdicts", "failing", "deployed", "reviews":
        limit(monkeypatch, ration, 0, per_s=0.1)
    rig = started()
    rig.errors("s0")
    rig.send("deploy", None, service="s0", text="v2")
    rig.configure(POLICY.replace(b"error_rate", b"errors"))
    check(rig)
