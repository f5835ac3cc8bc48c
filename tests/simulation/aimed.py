"""Storms that consist of one fault, aimed at a moment that random faults seldom hit.

They only cause trouble. The simulator's usual checks judge the run.
`python -m tests.simulation.planted_run NAME FIRST SEEDS` prints each seed's failure.
"""

import asyncio
import shutil
import time
from collections import Counter
from contextlib import ExitStack, suppress
from functools import partial
from itertools import chain, permutations
from random import Random
from unittest import mock
from unittest.mock import AsyncMock

from galewatch.cluster.config import ZONES, ReasonerSettings
from galewatch.discovery.follower import SourceFollower
from galewatch.errors import InvalidInput
from galewatch.frame_cache import shared_file
from galewatch.frame_cache.client import PATIENCE_S, CacheClient
from galewatch.gate.gate import Gate
from galewatch.gate.history import cadence
from galewatch.log.ledger.rounds import ends_round
from galewatch_lab.check.record import OperatorRequest, Restore
from galewatch_lab.fleet.random_rollouts import with_instances
from galewatch_lab.fleet.target import MockTarget
from galewatch_lab.simulation import gates, replicas, system_stage
from galewatch_lab.simulation.changes import Changes
from galewatch_lab.simulation.clients import INVENTORY, Clients
from galewatch_lab.simulation.disasters import Disasters
from galewatch_lab.simulation.nemesis import RECOVERY_S, Nemesis
from galewatch_lab.simulation.process import current
from galewatch_lab.simulation.run import Scope, simulate
from galewatch_lab.simulation.stage import PROGRESS_S
from galewatch_lab.simulation.system_faults import TARGET_PORTS, address
from galewatch_lab.simulation.system_stage import SystemStage
from galewatch_lab.simulation.timeline import Broken
from galewatch_lab.simulation.upgrades import Upgrades
from tests.simulation.aimed_lives import LIVES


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


async def leader_hands_over_in_mid_round(stage, _):
    """Nobody hears it, so it stays the leader for a while, and may append nothing but the round's end."""

    def in_mid_round():
        leaders = [host for host in stage.log_hosts if host.member.leads]
        return [one for one in leaders if (last := one.member.store.tail.last).count and not ends_round(last)]

    for _ in range(10):
        writers = [stage.spawn(stage._write_records()) for _ in range(10)]
        await _until(stage, in_mid_round)
        for old in in_mid_round():
            stage.network.cuts |= {(old.name, other) for other in stage.machines if other != old.name}
            old.processes["log"].call_soon(old.member.hand_over)
        await asyncio.sleep(0.5)
        for writer in writers:
            writer.cancel()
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


async def _kill_callers(stage, count, then=None):
    """Each of the next few executors that hears from the target dies before it can report."""
    killed = []

    async def ambush(when):
        if when == "after" and len(killed) < count:
            killed.append(process := current())
            process.pause(float("inf"))
            stage.timeline.after(0, process.host.crash, process)
            await asyncio.sleep(0)

    with mock.patch.object(stage.faults, "_ambush", ambush):
        await _until(stage, lambda: len(killed) == count)
    if then:
        await then()
    await asyncio.sleep(3)


async def executor_restarts(stage, _):
    """It finds its machine's claim in the log."""
    await _kill_callers(stage, 4)


async def actuator_moves(stage, _):
    """While an attempt at the former one is unsettled."""
    order = {"name": "actuator", "value": f"http://target:{TARGET_PORTS[1]}", "key": "move"}
    stage.spawn(_order_drains(stage, "h12"))
    await _kill_callers(stage, 1, lambda: stage.clients.order("POST", "settings", order))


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


async def snapshots_are_put_back(stage, nemesis, patience_s=8):
    """Every machine goes back to before a drain, which is then ordered again. Only the target remembers."""
    disasters, start, ran = Disasters(stage, nemesis), MockTarget._start, []
    stage.faults.ambush_share = 0  # While the caller is frozen, nobody has read the refusal.

    def copy_data(host, *, back):
        folders = stage.data(host), stage.folder / "snapshots" / host.name
        source, copy = folders[::-1] if back else folders
        shutil.rmtree(copy, ignore_errors=True)
        if source.exists():
            shutil.copytree(source, copy)

    async def drain_and_wait():
        await nemesis.await_recovery()
        await _order_drains(stage, "h12")
        await asyncio.sleep(patience_s)

    def start_and_count(target, order, quirk, now):
        status, runs_until = start(target, order, quirk, now)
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


async def _ambush_the_refused(stage, nemesis, harm):
    """The executor that gets the target's 409 is harmed before it can report. The stop may only be later."""
    start, statuses, harmed = MockTarget._start, [], []

    def start_and_note(*given):
        status, runs_until = start(*given)
        statuses.append(status)
        return status, runs_until

    async def ambush(when):
        if when == "after" and 409 in statuses and not harmed:
            harmed.append(process := current())
            harm(process)
            await asyncio.sleep(0)

    with (
        mock.patch.object(MockTarget, "_start", start_and_note),
        mock.patch.object(stage.faults, "_ambush", ambush),
    ):
        await snapshots_are_put_back(stage, nemesis, 8 + PROGRESS_S)
    if not harmed:
        raise Broken("no executor got the target's refusal")


async def refused_caller_is_frozen(stage, nemesis):
    await _ambush_the_refused(stage, nemesis, lambda process: process.pause(PROGRESS_S))


async def refused_caller_is_killed(stage, nemesis):
    def kill(process):
        process.pause(float("inf"))
        stage.timeline.after(0, process.host.crash, process)

    await _ambush_the_refused(stage, nemesis, kill)


def _surge(tenant, value=2):
    return [{"tenant": tenant, "signal": "quota_used", "value": value}] * 3


def _faults(*hosts):
    return [{"host": host, "signal": "hw_errors", "value": 20} for host in hosts] * 3


def _workers_by_zone(stage):
    return [
        [host.processes["replicas"] for host in stage.hosts if stage.machines[host.name].zone == zone]
        for zone in range(ZONES)
    ]


def _pause(zones, duration_s):
    for worker in chain(*zones):
        worker.pause(duration_s)


async def one_instance_fails(stage, _):
    """After a deploy, one instance in three has errors."""
    services = [service for service in INVENTORY.services if len(service.hosts) == 3]

    async def report(seconds, first_rate):
        for _ in range(seconds):
            rates = [
                {"service": one.id, "host": host, "signal": "error_rate", "value": rate}
                for one in services
                for host, rate in zip(one.hosts, [first_rate, 0, 0], strict=True)
            ]
            await stage.clients.send("incidents", rates)
            await asyncio.sleep(1)

    await report(4, 0)
    await stage.clients.send(
        "incidents", [{"service": one.id, "signal": "deploy", "text": "v1"} for one in services]
    )
    await report(6, 0.1)


async def fact_follows_a_vote(stage, _):
    """One zone alone has voted when a look-alike explains the symptom."""
    _pause(_workers_by_zone(stage)[1:], 5)
    await stage.clients.send("incidents", _surge("t0") + _surge("t1"))
    await asyncio.sleep(2)
    await stage.clients.send("incidents", [{"tenant": "t0", "signal": "launch", "value": 1}])
    await asyncio.sleep(4)


async def request_goes_stale(stage, _):
    """A person asks for a drain on a prefix that is too old, both in entries and in seconds."""
    prefix = (await stage.clients.order("GET", "head"))["position"]
    await stage.clients.send("incidents", _surge("t1", 0) * 200)
    await asyncio.sleep(3)
    await stage.clients._ask(OperatorRequest("", 0, 0, 0, "stale", "drain_host", "h12", {}, prefix))


async def answers_are_lost(stage, _):
    """The target runs each call, drops its answer, and cannot say later what became of it."""
    start = MockTarget._start
    with mock.patch.object(MockTarget, "_start", lambda *given: (0, start(*given)[1])):
        await _order_drains(stage, "h12")
        await asyncio.sleep(8)


async def budgets_run_out(stage, _):
    """More hosts and tenants fail than the budgets allow, first one after the other and then all at once."""
    for events in _faults("h7"), _faults("h10"), _faults(*(host.id for host in INVENTORY.hosts)):
        await stage.clients.send("incidents", events)
        await asyncio.sleep(1.5)
    await stage.clients.send("incidents", [*chain(*(_surge(one.id) for one in INVENTORY.tenants[:-1]))])
    await asyncio.sleep(2)


async def budget_goes_during_a_vote(stage, _):
    """A slot opens while its rack's budget has room. A person takes that before the votes come."""
    _pause(_workers_by_zone(stage), 2)
    await stage.clients.send("incidents", _faults("h9"))
    await asyncio.sleep(0.5)
    await _order_drains(stage, "h12")
    await asyncio.sleep(5)


async def workers_restart(stage, _):
    """They must get from the gate the symptoms that began before. One zone's votes then stand for long."""
    await stage.clients.send("incidents", [{"host": "h0", "signal": "burn_in", "value": 1}, *_faults("h0")])
    for _ in range(3):
        for worker in chain(*_workers_by_zone(stage)):
            worker.host.crash(worker)
        await asyncio.sleep(2)
    _pause(_workers_by_zone(stage)[1:], 6)
    await stage.clients.send("incidents", _surge("t0"))
    for _ in range(12):
        await stage.clients.send("incidents", _surge("t1", 0) * 100)
        await asyncio.sleep(0.5)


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
def restored_in_place(stage, nemesis):
    return Disasters(stage, nemesis)._restore_in_place()


@_alone
async def killed_and_upgraded(stage, nemesis):
    """Decisions are made after the last seal, so only the marks hold their rows."""
    with mock.patch.object(cadence.Cadence, "is_due", lambda *_: False):
        await budgets_run_out(stage, nemesis)
        await Upgrades(stage, nemesis)._killed()
    stage.is_upgraded = True
    await stage.demand_end("the upgrade", _order_drains(stage, "h13"), stage.timeline.now + RECOVERY_S)


@_alone
def gates_fail_on_an_entry(stage, nemesis):
    return Disasters(stage, nemesis)._fail_on_an_entry()


@_alone
async def one_gate_alone_decides(stage, nemesis):
    """The four that will fail on that entry come to it late, and a client is watching the fifth."""
    sound, *failing = stage.timeline.rng.sample(stage.log_hosts, 5)
    prefix = (await stage.clients.order("GET", "head"))["position"]
    stage.spawn(stage.clients.recorder.decisions(sound.name, 0, 1000, wait_s=1))
    await asyncio.sleep(0.05)
    await stage.clients.recorder.decisions(
        sound.name, 0, 1000
    )  # All that the poll must see is now confirmed.
    for host in failing:
        host.processes["gate"].pause(1)
    disaster = stage.spawn(Disasters(stage, nemesis)._fail_on_an_entry(failing, "decides"))
    with suppress(InvalidInput):  # It is told that its request was set aside.
        ask = stage.clients.recorder.request
        await stage.clients.insist(lambda _: ask(sound.name, "lost", "drain_host", "h13", prefix))
    await disaster


@_alone
async def one_gate_alone_decides_nothing(stage, nemesis):
    """A good sample breaks a run of bad ones, and a client asks the only gate that has folded it. The others
    then fail on it. Without it there is a need, at a position that the client had seen."""
    sound, *failing = stage.timeline.rng.sample(stage.log_hosts, 5)
    clients, apply, poisoned = stage.clients, Gate.apply, []

    def failing_apply(gate, entries, *rest):
        poisoned.extend(found := [one for one in entries if any(b.producer == "poison" for b in one.batches)])
        if found and current().host in failing:
            raise RuntimeError("a simulated bug")
        return apply(gate, entries, *rest)

    with mock.patch.object(Gate, "apply", failing_apply), mock.patch.object(clients, "hosts", [sound]):
        await clients.send("incidents", _surge("t0")[:2])
        for host in failing:
            host.processes["gate"].pause(PROGRESS_S)
        await clients.send("poison", _surge("t0", 0)[:1])
        await clients.send("incidents", _surge("t0")[:1])
        await asyncio.sleep(0.2)
        await clients.send("incidents", _surge("t1", 0))
        await clients.recorder.decisions(sound.name, 0, 1000)
        await clients.recorder.decisions(sound.name, 0, 1000, wait_s=1)
        for host in failing:
            host.processes["gate"].pause(0)
        await _until(stage, lambda: gates.entries_set_aside(stage.audit.entries))
    await Disasters(stage, nemesis)._await_gates(poisoned[0])


SCRIPTED = [
    one_instance_fails,
    fact_follows_a_vote,
    request_goes_stale,
    answers_are_lost,
    budgets_run_out,
    budget_goes_during_a_vote,
    workers_restart,
    restored_in_place,
    killed_and_upgraded,
    one_gate_alone_decides_nothing,
]
"""Nothing else goes wrong, and the seed draws little but the timing."""
STORMS = {
    **dict.fromkeys(SCRIPTED, Scope.SYSTEM),
    deaf_leader: Scope.LOG,
    leader_hands_over_in_mid_round: Scope.LOG,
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
    refused_caller_is_frozen: Scope.SYSTEM,
    refused_caller_is_killed: Scope.SYSTEM,
    follower_wakes_late: Scope.DISCOVERY,
}
PUT_BACK = {snapshots_are_put_back, refusal_goes_unread, refused_caller_is_frozen, refused_caller_is_killed}
QUIET = {
    *SCRIPTED,
    *PUT_BACK,
    actuator_moves,
    backup_falls_behind,
    backup_misses_an_attempt,
    one_gate_alone_decides,
}
"""The clients make no trouble of their own, so that the storm alone says what is decided."""


async def _one_sample(clients, producer):
    await clients.send(producer, [{"host": "h0", "signal": "hw_errors", "value": 0}])


def _opening(*, draws):
    """With `draws`, the target can settle and the inventory churns. Executors are never ambushed."""
    open_stage = SystemStage.open

    async def open_as_told(stage):
        stage.faults.ambush_share = 0
        with mock.patch.object(stage.timeline, "chance", lambda share: draws and share >= 0.5):
            await open_stage(stage)

    return mock.patch.object(SystemStage, "open", open_as_told)


def _plain(inventory=INVENTORY):
    """Replicas never err, and the target has no quirks."""

    def unerring(*_, seed):
        """This seed gives each machine one worker, and the tenants' kinds an actuator of their own."""
        return ReasonerSettings(0.2, 0.4, 0, seed=1)

    stand_ins = {"Quirk": [], "ReasonerSettings": unerring, "with_instances": lambda _, same: same}
    return mock.patch.multiple(system_stage, INVENTORY=inventory, **stand_ins)


def _staging(aimed):
    """Fixes what the storm needs, and a run would otherwise have to draw."""
    if aimed in QUIET:
        yield mock.patch.multiple(Clients, _produce=_one_sample, _operate=AsyncMock(), _churn=AsyncMock())
    if aimed in PUT_BACK:
        yield mock.patch.object(system_stage, "Quirk", [])
    if aimed in SCRIPTED or aimed is groups_move:
        yield from (_plain(), _opening(draws=False))
    if aimed in (actuator_moves, backup_misses_an_attempt, refusal_goes_unread, refused_caller_is_killed):
        yield from (_plain(), _opening(draws=True))
    if aimed is feeders_stall:  # Shards pick rows as workers do, and their check would come first.
        yield from (_plain(with_instances(Random(0), INVENTORY)), _opening(draws=True))
        yield from (
            mock.patch.object(gates, "_LAYOUTS", [0]),
            mock.patch.object(replicas, "_SAMPLED_SHARE", 0.5),
        )


def simulate_aimed(aimed, seed):
    async def storm(nemesis):
        stage = nemesis._stage
        await nemesis.await_recovery()
        await stage.demand("an acknowledgement", lambda: stage.takes_orders, stage.timeline.now + RECOVERY_S)
        await aimed(stage, nemesis)

    with ExitStack() as stack:
        for patch in mock.patch.object(Nemesis, "storm", storm), *_staging(aimed):
            stack.enter_context(patch)
        return simulate(STORMS[aimed], seed)


AIMED = {storm.__name__: partial(simulate_aimed, storm) for storm in STORMS} | LIVES


def simulate_named(name, seed):
    """The name is a storm's, or one of the simulator's scopes."""
    return AIMED[name](seed) if name in AIMED else simulate(Scope(name), seed)
