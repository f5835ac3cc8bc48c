"""Storms that consist of one fault, aimed at a moment that random faults seldom hit.

They only cause trouble. The simulator's usual checks judge the run.
`python -m tests.simulation.aimed NAME FIRST SEEDS` prints the first failure, as JSON.
"""

import asyncio
import json
import shutil
import sys
import time
from collections import Counter
from contextlib import nullcontext, suppress
from itertools import permutations
from unittest import mock
from unittest.mock import AsyncMock

from galewatch.cluster.config import ZONES
from galewatch.discovery.follower import SourceFollower
from galewatch.errors import InvalidInput
from galewatch.frame_cache import shared_file
from galewatch.frame_cache.client import PATIENCE_S, CacheClient
from galewatch_lab.check.record import OperatorRequest, Restore
from galewatch_lab.fleet.target import MockTarget
from galewatch_lab.simulation.changes import Changes
from galewatch_lab.simulation.clients import INVENTORY, Clients
from galewatch_lab.simulation.disasters import Disasters
from galewatch_lab.simulation.nemesis import RECOVERY_S, Nemesis
from galewatch_lab.simulation.process import current
from galewatch_lab.simulation.run import Scope, simulate
from galewatch_lab.simulation.stage import PROGRESS_S
from galewatch_lab.simulation.system_faults import TARGET_PORTS, address
from galewatch_lab.simulation.timeline import Broken


async def _until(stage, condition, patience_s=PROGRESS_S):
    deadline = stage.timeline.now + patience_s
    while not condition() and stage.timeline.now < deadline:
        await asyncio.sleep(0.001)


async def deaf_leader(stage, _):
    """A leader with nothing left to commit hands over, and never hears that it has been replaced."""
    for _ in range(10):
        await _until(stage, lambda: any(host.member.leads for host in stage.log_hosts))
        old = next(host for host in stage.log_hosts if host.member.leads)
        await _until(stage, lambda store=old.member.store: store.commit_index == store.tail.last.index)
        old.processes["log"].call_soon(old.member.hand_over)
        stage.network.cuts |= {link for link in permutations(stage.machines, 2) if link[1] == old.name}
        clients = [stage.spawn(work()) for work in [stage._write_records, stage._read] * 20]
        await asyncio.sleep(1)
        for client in clients:
            client.cancel()
        stage.network.cuts.clear()
        await asyncio.sleep(1)


async def holder_is_wiped(stage, nemesis):
    """One of three that hold the newest entries loses its disk, and then hears only those without them."""
    wiped, *others = stage.timeline.rng.sample(stage.log_hosts, 5)
    holders, lagging = others[:2], others[2:]
    stage.network.cuts |= nemesis._links(lagging, [wiped, *holders])
    await asyncio.sleep(3)
    _wipe(wiped)
    stage.network.cuts.clear()
    stage.network.cuts |= nemesis._links(holders, [wiped, *lagging])
    wiped.start()
    await asyncio.sleep(3)


async def sync_fails_while_refilling(stage, nemesis):
    """The witness then speaks of entries that the disk holds only in its cache."""
    for syncs in range(12):
        _wipe(host := stage.timeline.rng.choice(stage.log_hosts))
        host.drive.syncs_to_failure = syncs
        host.start()
        await nemesis.await_recovery()
        host.drive.mend()
        await asyncio.sleep(0.5)
        await nemesis.await_recovery()


def _wipe(host):
    host.kill()
    host.hurt = True
    host.wipe()


async def lagging_gate(stage, _):
    """A gate wakes to a question about an action that other machines have shown meanwhile."""
    clients = stage.clients
    for tenant in INVENTORY.tenants[:-1]:
        lagging, other = stage.timeline.rng.sample(stage.log_hosts, 2)
        lagging.processes["gate"].pause(PROGRESS_S)
        await clients.recorder.request(other.name, tenant.id, "throttle_tenant", tenant.id, clients.head)
        await clients.read_decisions()
        reads = [clients.recorder.decisions(lagging.name, 0, 1000)]
        for action in clients.actions[-1:]:
            await clients.recorder.action(other.name, action)
            reads.append(clients.recorder.action(lagging.name, action))
        lagging.processes["gate"].pause(0.2)
        await asyncio.gather(*reads)
        await asyncio.sleep(1)


async def _kill_callers(stage, then=None):
    """Each of the next few executors that hears from the target dies before it can report."""
    killed = []

    async def ambush(when):
        if when == "after" and len(killed) < 4:
            killed.append(process := current())
            process.pause(float("inf"))
            stage.timeline.after(0, process.host.crash, process)
            await asyncio.sleep(0)

    with mock.patch.object(stage.faults, "_ambush", ambush):
        await _until(stage, lambda: len(killed) == 4)
    if then:
        await then()
    await asyncio.sleep(3)


async def executor_restarts(stage, _):
    """It finds its machine's claim in the log."""
    await _kill_callers(stage)


async def actuator_moves(stage, _):
    """While attempts at the former one are unsettled."""
    order = {"name": "actuator", "value": f"http://target:{TARGET_PORTS[1]}", "key": "move"}
    await _kill_callers(stage, lambda: stage.clients.order("POST", "settings", order))


async def feeders_stall(stage, _):
    """A feeder's pass then reaches past the gate's next word to the worker."""
    for zone in range(ZONES):
        stage.add_host(machine := stage.new_machine(zone, holds_log=False))
        await stage.clients.order("POST", "machines", {"machine": address(machine), "zone": zone})
    await asyncio.sleep(4)
    for _ in range(6):
        for host in stage.log_hosts:
            host.processes["replicas"].pause(0.8)
        await asyncio.sleep(1.2)


async def caches_fail(stage, nemesis):
    """One zone's caches form a tree of three levels. Each in turn is killed, paused or cut off from the
    others, and no worker may wait long for its frames."""
    timeline, waits, shared = stage.timeline, [], Counter()
    read, mapped = CacheClient._read, shared_file.mapped

    async def timed_read(client, *indexes):
        began = timeline.now
        try:
            return await read(client, *indexes)
        finally:
            waits.append(timeline.now - began)

    def counted(address):
        shared[current().host.name] += 1
        return mapped(address)

    others = [stage.add_host(stage.new_machine(0, holds_log=False)) for _ in range(3)]
    for host in others:
        await stage.clients.order(
            "POST", "machines", {"machine": address(stage.machines[host.name]), "zone": 0}
        )
    zone = [host for host in stage.hosts if stage.machines[host.name].zone == 0]
    await _until(stage, lambda: sum("cache" in host.processes for host in zone) > 2)
    with (
        mock.patch.object(CacheClient, "_read", timed_read),
        mock.patch.object(shared_file, "mapped", counted),
    ):
        for fault in timeline.rng.sample(["kill", "pause", "cut"], 3):
            cache = timeline.rng.choice(
                [host.processes["cache"] for host in zone if "cache" in host.processes]
            )
            if fault == "kill":
                cache.host.crash(cache)
            elif fault == "pause":
                cache.pause(5)
            else:
                stage.network.cuts |= nemesis._links(others[:1], others[1:])
            await asyncio.sleep(5)
            stage.network.cuts.clear()
        await asyncio.sleep(2)
        shared.clear()
        await asyncio.sleep(3)
    if max(waits) > PATIENCE_S + 1 or not shared:
        raise Broken(
            f"frames came late: after {max(waits):.1f} s, and in the end {shared.total()} from caches"
        )


async def groups_move(stage, _):
    """One worker alone has voted when some of its groups go to a newcomer. Then the other zones wake."""
    clients, voter = stage.clients, stage.log_hosts[0]
    clients.regroups, zone = False, stage.machines[voter.name].zone
    others = [host.processes["replicas"] for host in stage.hosts if stage.machines[host.name].zone != zone]
    for worker in others:
        worker.pause(PROGRESS_S)
    surges = [{"tenant": one.id, "signal": "quota_used", "value": 2} for one in INVENTORY.tenants[:-1]]
    faults = [{"host": one.id, "signal": "hw_errors", "value": 20} for one in INVENTORY.hosts]
    await clients.send("incidents", (surges + faults) * 3)
    await asyncio.sleep(4)
    newcomer = stage.add_host(machine := stage.new_machine(zone, holds_log=False))
    await clients.order("POST", "machines", {"machine": address(machine), "zone": zone})
    for _ in range(500):  # In a zone that had two workers, it may get no group.
        listed = await clients.order("GET", "machines")
        if any(one["groups"] for one in listed if one["machine"]["name"] == machine.name):
            break
        await asyncio.sleep(0.01)
    newcomer.processes["replicas"].pause(5)
    for worker in others:
        worker.pause(0)
    await asyncio.sleep(5)


async def twins_outrun_executors(stage, _):
    """Copies of machines start while no real executor can claim anything."""
    for host in stage.hosts:
        host.processes["executor"].pause(10)
    with mock.patch.object(stage.timeline, "between", lambda *_: 8):
        twins = [stage.spawn(stage.faults._start_a_twin()) for _ in range(4)]
        await asyncio.sleep(0)
    await _order_drains(stage, "h0")
    await asyncio.gather(*twins)


async def follower_wakes_late(stage, _):
    """It freezes with a patch in hand, and sends that once its successor has logged later ones."""
    order, frozen = SourceFollower._order, []

    async def order_late(follower, *what):
        if len(frozen) < 2 and (not frozen or stage.timeline.now > frozen[-1] + 25):
            frozen.append(stage.timeline.now)
            current().pause(20)
            await asyncio.sleep(0)
        await order(follower, *what)

    with mock.patch.object(SourceFollower, "_order", order_late):
        await _until(stage, lambda: frozen)
        await asyncio.sleep(24)


async def _order_drains(stage, *hosts):
    for host in hosts:
        prefix = (await stage.clients.order("GET", "head"))["position"]
        key = f"k{next(stage.timeline.serials)}"
        await stage.clients._ask(OperatorRequest("", 0, 0, 0, key, "drain_host", host, {}, prefix))


async def backup_falls_behind(stage, nemesis):
    """It shows one action as pending, which then runs. It lacks the next, whose number is used again."""
    disasters, executors = Disasters(stage, nemesis), [host.processes["executor"] for host in stage.hosts]

    async def back_up_and_go_on(hosts):
        for executor in executors:
            executor.pause(PROGRESS_S)
        await _order_drains(stage, "h12")
        await asyncio.sleep(1)
        backups = await asyncio.gather(*map(disasters._back_up, hosts))
        for executor in executors:
            executor.pause(0)
        await _order_drains(stage, "h13")
        await asyncio.sleep(5)
        return backups

    with mock.patch.object(disasters, "_back_up_and_go_on", back_up_and_go_on):
        await disasters.recover_from_backups()
    await _order_drains(stage, "h11")
    await asyncio.sleep(5)


async def backup_misses_an_attempt(stage, nemesis):
    """It shows an action as pending. The first attempt is lost and voided, and the second runs."""
    start = MockTarget._start

    def lose_the_first(target, order, quirk, now):
        return (0, None) if order.attempt == 1 else start(target, order, None, now)

    with mock.patch.object(MockTarget, "_start", lose_the_first):
        await backup_falls_behind(stage, nemesis)
    await asyncio.sleep(20)


async def snapshots_are_put_back(stage, nemesis):
    """Every machine goes back to before a drain, which is then ordered again. Only the target remembers."""
    disasters, start, ran, called_at = Disasters(stage, nemesis), MockTarget._start, [], []

    def copy_data(host, *, back):
        folders = stage.data(host), stage.folder / "snapshots" / host.name
        source, copy = folders[::-1] if back else folders
        shutil.rmtree(copy, ignore_errors=True)
        if source.exists():
            shutil.copytree(source, copy)

    async def drain_and_wait():
        await nemesis.await_recovery()
        called_at.clear()
        await _order_drains(stage, "h12")
        await asyncio.sleep(8)
        if not called_at:  # The stage paused the executor before its call, so nothing can have been noticed.
            await stage.demand("the drain's call", lambda: bool(called_at), stage.timeline.now + RECOVERY_S)
            await asyncio.sleep(2)

    def start_and_count(target, order, quirk, now):
        status, runs_until = start(target, order, quirk, now)
        called_at.append(now)
        ran.extend([order.id] * bool(runs_until))
        return status, runs_until

    def is_all_committed():
        return stage.audit.head.index == max(host.member.store.tail.last.index for host in stage.log_hosts)

    await _until(stage, is_all_committed)
    kept, images = stage.audit.head, {host: (host.disk.image(), host.witness.image()) for host in stage.hosts}
    for host in stage.hosts:
        copy_data(host, back=False)
    with mock.patch.object(MockTarget, "_start", start_and_count):
        await drain_and_wait()
        disasters._halt()
        for host, (disk, witness) in images.items():
            host.disk.restore(disk)
            host.witness.restore(witness)
            copy_data(host, back=True)
        loss = Restore(time.time(), kept.last, kept.last)
        stage._losses = lambda: [loss]
        stage.start_over(kept.index)
        await drain_and_wait()
    if len(ran) != 1 or not (await stage.clients.order("GET", "controls"))["stop"]:
        raise Broken(f"a log that was put back went on, and the target ran {ran}")
    await disasters._stay_stopped_and_resume()
    await asyncio.sleep(20)


async def refusal_goes_unread(stage, nemesis):
    """The same, but nobody gets the target's 409. Only a question to `settle` can show the loss."""
    start = MockTarget._start

    def start_and_drop_refusal(*given):
        status, runs_until = start(*given)
        return 0 if status == 409 else status, runs_until

    with mock.patch.object(MockTarget, "_start", start_and_drop_refusal):
        await snapshots_are_put_back(stage, nemesis)


def _alone(drill):
    """One of the changes or disasters that a run would otherwise have to draw."""

    async def storm(stage, nemesis):
        stage.clients.regroups = False
        await asyncio.sleep(3)
        await stage.demand_end(drill.__name__, drill(stage, nemesis), stage.timeline.now + 4 * RECOVERY_S)

    storm.__name__ = drill.__name__
    return storm


@_alone
def rolling_restart(stage, nemesis):
    return Changes(stage, nemesis)._restart_all()


@_alone
def worker_falls_silent(stage, nemesis):
    return Changes(stage, nemesis)._heal()


@_alone
def majority_is_lost(stage, nemesis):
    return Disasters(stage, nemesis)._lose_a_majority()


@_alone
def gates_fail_on_an_entry(stage, nemesis):
    return Disasters(stage, nemesis)._fail_on_an_entry()


@_alone
async def one_gate_alone_decides(stage, nemesis):
    """The four that will fail on that entry come to it late, and a client is watching the fifth."""
    sound, *failing = stage.timeline.rng.sample(stage.log_hosts, 5)
    prefix = (await stage.clients.order("GET", "head"))["position"]
    for host in failing:
        host.processes["gate"].pause(1)
    disaster = stage.spawn(Disasters(stage, nemesis)._fail_on_an_entry(failing, "decides"))
    with suppress(InvalidInput):  # It is told that its request was set aside.
        ask = stage.clients.recorder.request
        await stage.clients.insist(lambda _: ask(sound.name, "lost", "drain_host", "h13", prefix))
    await disaster


STORMS = {
    deaf_leader: Scope.LOG,
    holder_is_wiped: Scope.LOG,
    sync_fails_while_refilling: Scope.LOG,
    lagging_gate: Scope.SYSTEM,
    executor_restarts: Scope.SYSTEM,
    actuator_moves: Scope.SYSTEM,
    feeders_stall: Scope.SYSTEM,
    caches_fail: Scope.SYSTEM,
    groups_move: Scope.SYSTEM,
    rolling_restart: Scope.SYSTEM,
    worker_falls_silent: Scope.SYSTEM,
    majority_is_lost: Scope.SYSTEM,
    gates_fail_on_an_entry: Scope.SYSTEM,
    one_gate_alone_decides: Scope.SYSTEM,
    twins_outrun_executors: Scope.SYSTEM,
    backup_falls_behind: Scope.SYSTEM,
    backup_misses_an_attempt: Scope.SYSTEM,
    snapshots_are_put_back: Scope.SYSTEM,
    refusal_goes_unread: Scope.SYSTEM,
    follower_wakes_late: Scope.DISCOVERY,
}
PUT_BACK = {snapshots_are_put_back, refusal_goes_unread}
QUIET = {*PUT_BACK, backup_falls_behind, backup_misses_an_attempt, one_gate_alone_decides}
"""The clients make no trouble of their own, so that the storm alone says what is decided."""


async def _one_sample(clients, producer):
    await clients.send(producer, [{"host": "h0", "signal": "hw_errors", "value": 0}])


def simulate_aimed(aimed, seed):
    async def storm(nemesis):
        stage = nemesis._stage
        await nemesis.await_recovery()
        await stage.demand("an acknowledgement", lambda: stage.takes_orders, stage.timeline.now + RECOVERY_S)
        await aimed(stage, nemesis)

    quiet = mock.patch.multiple(Clients, _produce=_one_sample, _operate=AsyncMock(), _churn=AsyncMock())
    no_quirks = mock.patch("galewatch_lab.simulation.system_stage.Quirk", [])
    with (
        mock.patch.object(Nemesis, "storm", storm),
        quiet if aimed in QUIET else nullcontext(),
        no_quirks if aimed in PUT_BACK else nullcontext(),
    ):
        return simulate(STORMS[aimed], seed)


if __name__ == "__main__":
    name, first, count = sys.argv[1], *map(int, sys.argv[2:])
    outcomes = (simulate_aimed(globals()[name], seed) for seed in range(first, first + count))
    failed = next((outcome for outcome in outcomes if outcome.failure), None)
    print(json.dumps({"failures": {failed.seed: failed.failure} if failed else {}}))
