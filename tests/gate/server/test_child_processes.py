"""A gate in several processes: each kind is killed, paused and made to fail."""

import math
import re

import psutil
import pytest

from galewatch.watchdog.pulse import Limits
from tests.cluster import pulse_of, samples
from tests.gate.server.conftest import ALL, await_seal, gate_of, order
from tests.gate.server.test_faulty_gates import is_stopped, resume
from tests.programs import eventually
from tests.system.repairs import troubled


@pytest.fixture(scope="module")
def shards():
    return 3


def parts_of(cluster, name):
    """By the names that people are told."""
    children = psutil.Process(cluster.process(name, "gate")).children()
    words = {child: child.cmdline() for child in children}
    return {f"{its[-5]} #{its[-1]}".removesuffix(" #0"): child for child, its in words.items()}


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def acts_with(cluster, name, host):
    """Only one other gate runs, so nothing is confirmed unless this one agrees."""
    cluster.wait_ready()
    with cluster.paused("gate", *[one for one in ALL[1:] if one != name]):
        cluster.send(samples("hw_errors", 50, host=host))
        decision = cluster.decided("drain_host", host)
    assert cluster.ended(decision) == "done"
    assert not is_stopped(cluster)


@pytest.mark.parametrize(
    ("part", "name", "host"), [("dealer", "n2", "h0"), ("shard #2", "n3", "h10"), ("arbiter", "n4", "h20")]
)
def test_when_one_part_is_killed_all_start_over(cluster, part, name, host):
    await_seal(cluster)
    (before := parts_of(cluster, name))[part].kill()
    eventually(lambda: all(map(has_ended, before.values())), "the other parts to end")
    acts_with(cluster, name, host)
    assert f"its {part} ended by signal 9" in (cluster.plants / f"{name}.log").read_text()


def test_a_paused_shard_is_named_and_then_replaced(cluster):
    """The shard's time runs out only when the test says so, however many seals pass before that."""

    def metrics():
        return cluster.ask("GET", "/metrics", on="n5")[1]

    def laggards():
        parts = gate_of(cluster, "n5").get("parts", ())
        return [part["name"] for part in parts if part["behind_s"] and not part["is_running"]]

    cluster.wait_ready()
    pulse = pulse_of(paused := parts_of(cluster, "n5")["shard #3"])
    pulse.limits = Limits(math.inf, math.inf)
    paused.suspend()
    assert eventually(laggards, "a part to be named") == ["shard #3"]
    seals = set()
    eventually(lambda: seals.add(gate_of(cluster, "n5").get("saved_position")) or len(seals) > 6, "seals")
    # A scrape leaves out a gate that takes over a second to answer.
    shown = eventually(lambda: re.findall(rb'gate_part_running{part="shard #3"} (\d)', metrics()), "a scrape")
    assert shown == [b"0"] and not has_ended(paused)
    pulse.limits = Limits(blocked_s=5, cpu_s=1)
    eventually(lambda: has_ended(paused), "the shard to be ended")
    troubled(cluster, "n5", "its shard #3 has not run for 5 s")
    acts_with(cluster, "n5", "h30")


def test_parts_end_with_their_parent(cluster):
    parts = parts_of(cluster, "n2")
    assert list(parts) == ["dealer", "shard #1", "shard #2", "shard #3", "arbiter"]
    psutil.Process(cluster.process("n2", "gate")).kill()
    eventually(lambda: all(map(has_ended, parts.values())), "the parts to end")
    cluster.wait_ready()


def test_an_order_that_one_shard_of_every_gate_fails_on_is_set_aside(cluster):
    status, text = cluster.http("POST", "/v1/actions", order(cluster, "unexaminable"))
    assert status == 503 or (status == 400 and b"set aside" in text)
    eventually(lambda: is_stopped(cluster), "the stop")
    cluster.wait_ready()
    logs = "".join((cluster.plants / f"{name}.log").read_text() for name in ALL)
    assert "OverflowError: planted, in its shard #" in logs
    resume(cluster)
