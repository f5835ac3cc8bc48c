"""A gate in several processes, on two machines: each kind is killed, paused, cut off and made to fail."""

import asyncio
import contextlib
import math
import re
from pathlib import Path

import psutil
import pytest

from galewatch.gate.parts import assembly
from galewatch.gate.transport import DEALER, Layout
from galewatch.node.children import GATE_PARTS, label
from galewatch.watchdog.pulse import Limits
from tests.cluster import QUICK, Cluster, pulse_of, samples, small_inventory, webhook
from tests.gate.server.conftest import ALL, await_seal, gate_of, order, planting
from tests.gate.server.test_faulty_gates import is_stopped, resume
from tests.programs import eventually
from tests.system.repairs import troubled

PARTS = [str(address) for address in (DEALER, *assembly.addresses(Layout(3, 2)))]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The machine n6 shares a zone with n1. The machines use TLS, as they would off loopback."""
    folder = tmp_path_factory.mktemp("parts")
    running = Cluster(folder / "cluster", nodes=6)
    with planting(folder), webhook() as target, pytest.MonkeyPatch.context() as patch:
        patch.setenv("GALEWATCH_PROCESSES", "shards=3,deciders=2")
        asyncio.run(running.init(small_inventory(100), target.url, QUICK))
        running.use_tls()
        patch.setenv("SSL_CERT_FILE", str(running.folder / "ca.pem"))
        running.plants = folder
        try:
            asyncio.run(running.start_all())
            yield running
        finally:
            for name in running.running:
                running.kill(name)


def parts_on(cluster, name):
    """Returns the parts that this machine runs, by the names that people are told."""
    parts = {}
    for child in psutil.Process(cluster.pid(name)).children():
        with contextlib.suppress(psutil.NoSuchProcess):
            if (words := child.cmdline()) and words[-5] in GATE_PARTS:
                parts[label(words[-5], int(words[-1]))] = child
    return parts


@contextlib.contextmanager
def suspended(process):
    """Its supervisor sees that it does not run, and does not replace it."""
    limits = (pulse := pulse_of(process)).limits
    pulse.limits = Limits(math.inf, math.inf)
    process.suspend()
    try:
        yield
    finally:
        process.resume()
        pulse.limits = limits


def said_by(cluster, name):
    return (cluster.plants / f"{name}.log").read_text()


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def acts_with(cluster, name, host):
    """Only one other gate runs, so nothing is confirmed unless this one agrees."""
    cluster.wait_ready()
    with cluster.paused("gate", *[member for member in ALL if member != name][1:]):
        cluster.send(samples("hw_errors", 50, host=host))
        decision = cluster.decided("drain_host", host)
    assert cluster.ended(decision) == "done"
    assert not is_stopped(cluster) and "disagrees" not in said_by(cluster, name)


def shards_on_n6(cluster):
    """Waits until n1's gate has some there, and has sealed with them."""

    def placed():
        return [part["name"] for part in gate_of(cluster, "n1").get("parts", ()) if part["machine"] == "n6"]

    eventually(placed, "shards on n6")
    head = cluster.json("GET", "/v1/head")["position"]
    eventually(lambda: gate_of(cluster, "n1").get("position", 0) > head + 20, "the gate to go on")
    return placed()


def test_shards_on_another_machine_decide_and_seal_and_leave_no_files_there(cluster):
    assert shards_on_n6(cluster) == sorted(parts_on(cluster, "n6"))
    acts_with(cluster, "n1", "h40")
    with cluster.paused("gate", "n4", "n5"):  # A seal needs three votes.
        head = cluster.json("GET", "/v1/head")["position"]
        eventually(lambda: gate_of(cluster, "n1").get("saved_position", 0) > head, "a seal")
    assert not (cluster.folder / "data" / "n6" / "seals").exists()


@pytest.mark.parametrize(("fault", "host"), [("kill", "h50"), ("freeze", "h60")])
def test_only_the_shards_of_a_lost_machine_move_and_they_return_with_it(cluster, fault, host):
    """The evidence comes before the fault and after it, so the new shards need both seal and replay."""
    assert shards_on_n6(cluster)
    staying, lost = parts_on(cluster, "n1"), parts_on(cluster, "n6")
    cluster.send(samples("hw_errors", 50, count=2, host=host))
    getattr(cluster, fault)("n6")
    with cluster.paused("gate", "n3", "n4", "n5"):
        cluster.send(samples("hw_errors", 50, count=1, host=host))
        eventually(lambda: sorted(parts_on(cluster, "n1")) == sorted(PARTS), "the shards to come home")
        cluster.json(
            "POST", "/v1/actions", order(cluster, "t1" if fault == "kill" else "t2", kind="throttle_tenant")
        )
    assert not any(map(has_ended, staying.values()))
    (cluster.start if fault == "kill" else cluster.resume)("n6")
    eventually(lambda: all(map(has_ended, lost.values())), "the old shards to end")
    assert cluster.ended(cluster.decided("drain_host", host)) == "done"
    assert shards_on_n6(cluster) and "disagrees" not in said_by(cluster, "n1")


def test_shards_go_on_while_caches_are_paused_or_dead(cluster):
    """The cache of n6 reads from that of n1."""

    def maps_a_file_of_its_cache():
        cluster.send(samples("hw_errors", 0, count=1, host="h42"))
        with contextlib.suppress(LookupError, OSError):
            held = {
                path.stat().st_ino for path in Path(f"/proc/{cluster.process('n6', 'cache')}/fd").iterdir()
            }
            maps = Path(f"/proc/{parts[shard].pid}/maps").read_text().splitlines()
            return any("memfd:frames" in line and int(line.split()[4]) in held for line in maps)
        return False

    shard, parts = shards_on_n6(cluster)[0], parts_on(cluster, "n1") | parts_on(cluster, "n6")
    for owner, host in ("n1", "h41"), ("n6", "h51"):
        eventually(maps_a_file_of_its_cache, "the cache to serve")
        with suspended(cache := psutil.Process(cluster.process(owner, "cache"))):
            acts_with(cluster, "n1", host)
        cache.kill()
    eventually(maps_a_file_of_its_cache, "a new cache to serve")
    assert not any(map(has_ended, parts.values()))


def test_a_shard_that_is_killed_is_replaced_by_itself(cluster):
    await_seal(cluster)
    (others := parts_on(cluster, "n3")).pop("shard #2").kill()
    acts_with(cluster, "n3", "h10")
    assert not any(map(has_ended, others.values()))
    assert "its shard #2 ended by signal 9, so it is replaced" in said_by(cluster, "n3")


@pytest.mark.parametrize(
    ("part", "name", "host"),
    [("dealer", "n1", "h0"), ("decider #2", "n2", "h70"), ("commons", "n4", "h20")],
)
def test_when_any_other_part_is_killed_all_start_over(cluster, part, name, host):
    await_seal(cluster)
    (before := parts_on(cluster, name))[part].kill()
    eventually(lambda: all(map(has_ended, before.values())), "the other parts to end")
    acts_with(cluster, name, host)
    assert f"its {part} ended by signal 9" in said_by(cluster, name)


def test_a_paused_shard_is_named_and_then_replaced(cluster):
    """The shard's time runs out only when the test says so, however many seals pass before that."""

    def metrics():
        return cluster.ask("GET", "/metrics", on="n5")[1]

    def laggards():
        parts = gate_of(cluster, "n5").get("parts", ())
        return [part["name"] for part in parts if part["behind_s"] and not part["is_running"]]

    cluster.wait_ready()
    pulse = pulse_of(paused := parts_on(cluster, "n5")["shard #3"])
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


@pytest.mark.parametrize(
    ("stalled", "member", "worker", "host"), [("gate", "n2", "n2", "h80"), ("commons", "n1", "n6", "h90")]
)
def test_a_gate_that_stands_still_does_not_take_its_zones_votes_away(cluster, stalled, member, worker, host):
    """A paused gate is silent, and one with a paused part still answers. An action needs two machines'
    votes."""
    cluster.wait_ready()
    with suspended(psutil.Process(cluster.process(member, stalled))):
        eventually(lambda: f"the gate of {member} is far behind" in said_by(cluster, worker), "a move")
        with cluster.paused("replicas", *{"n2", "n4", "n5", "n6"} - {worker}):
            cluster.send(samples("hw_errors", 50, host=host), on="n3")
            decision = cluster.decided("drain_host", host)
    assert f"r{member[1]}" in {voter["replica"].rpartition("/")[2] for voter in decision["supporters"]}
    cluster.wait_ready()


def test_parts_end_with_their_gate(cluster):
    cluster.wait_ready()
    parts = parts_on(cluster, "n2")
    assert sorted(parts) == sorted(PARTS)
    psutil.Process(cluster.process("n2", "gate")).kill()
    eventually(lambda: all(map(has_ended, parts.values())), "the parts to end")
    cluster.wait_ready()


def test_an_order_that_one_shard_of_every_gate_fails_on_is_set_aside(cluster):
    status, text = cluster.http("POST", "/v1/actions", order(cluster, "unexaminable"))
    assert status == 503 or (status == 400 and b"set aside" in text)
    eventually(lambda: is_stopped(cluster), "the stop")
    cluster.wait_ready()
    logs = "".join(said_by(cluster, name) for name in ALL)
    assert "OverflowError: planted, in its shard #" in logs
    resume(cluster)
