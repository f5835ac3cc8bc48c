"""Changes of machines, made with an operator's commands while things crash in the middle of them.

Each ends only when every zone votes for every group again, and raises `Unavailable` if that takes too long.
A machine that has been removed runs on for a while, and clients keep asking it.
"""

import asyncio
import contextlib
import os
import signal
import sys
import time
from asyncio.subprocess import PIPE, STDOUT, Process
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from dataclasses import replace
from random import Random

import msgspec

from galewatch.client import Client
from galewatch.cluster.config import load_cluster
from galewatch.errors import Unavailable
from galewatch.gate.state.roster import GONE_AFTER_S
from galewatch.gateway.api.machines import Listed, groups_voted_for
from galewatch.gateway.backend.settings import HEAL_AFTER, HEAL_AFTER_S_MIN
from galewatch_lab.chaos import faults
from galewatch_lab.chaos.faults import Blow, Injector
from galewatch_lab.chaos.stage import Stage
from galewatch_lab.check.checks.live import REJOIN_S

WORKERS_MAX = 3
"""Beyond those that the cluster began with."""
COMMAND_S = 120.0
REQUESTS_S = 0.15
"""About how long `add` and `remove` talk to the cluster."""
JOINING_S = 5.0
"""About how long a new machine takes to start and to catch up."""
LOOK_EVERY_S = 0.25

_CRASHES = ("kill", "kill", "kill process", "pause")


async def add_machine(blow: Blow) -> None:
    if len(blow.stage.workers) == blow.stage.founding_workers + WORKERS_MAX:
        await remove_machine(blow)
    stage, random = blow.stage, blow.random
    name, address = await stage.new_machine()
    leader = await stage.cluster.leader()
    with stage.fault("add machine", [], name, joins=name):
        # Two zones, so that some machines share one.
        await _order(blow, ["add", address, "--zone", str(random.randrange(2))], [leader])
        stage.install(name)
        async with _mishaps(blow, [name, await stage.cluster.leader()], JOINING_S, name):
            pass
    await _placed(stage, f"{name} took no groups", lambda listed: listed[name].groups > 0)


async def remove_machine(blow: Blow) -> None:
    stage, name = blow.stage, await _a_worker(blow)
    leader = await stage.cluster.leader()
    with _perhaps_dead(blow, name) as alive, stage.fault("remove machine", [], name, leaves=name):
        await _order(blow, ["remove", name], [leader, *alive], lambda: name not in _in_folder(stage))
    await _placed(stage, f"{name}'s groups did not move", lambda listed: name not in listed)
    await _haunt(blow, name)


async def replace_member(blow: Blow) -> None:
    stage, old, random = blow.stage, blow.machine, blow.random
    new, address = await stage.new_machine()
    leader, words = await stage.cluster.leader(), ["replace", old, address]
    with (
        _perhaps_dead(blow, old) as alive,
        stage.fault("replace member", [], f"{old} by {new}", joins=new, leaves=old),
    ):
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(_insist(blow, words, random.choice([REQUESTS_S, JOINING_S, JOINING_S])))
            while new not in _in_folder(stage):
                await asyncio.sleep(LOOK_EVERY_S)
            stage.install(new)
            async with _mishaps(blow, [new, *alive, *[leader] * (leader != old)], JOINING_S, new):
                pass
    stage.cluster.names[stage.cluster.names.index(old)] = new
    # An operator may forget a machine, which then knows of the new member only from the log.
    for name in stage.others([old, random.choice(stage.machines)]):
        stage.copy_settings(name)
    await _placed(stage, f"{new} did not take over", lambda listed: new in listed and old not in listed)
    await _haunt(blow, old)


async def lose_member(blow: Blow) -> None:
    """A member stays away until a worker of its zone has taken its place, and then comes back."""
    stage, old, cluster = blow.stage, blow.machine, blow.stage.cluster
    if not stage.zone_mates(old):
        name, address = await stage.new_machine()
        with stage.fault("add machine", [], name, joins=name):
            await _order(blow, ["add", address, "--zone", str(cluster.names.index(old))], [])
            stage.install(name)
        await cluster.ready(REJOIN_S)
    new, *other_spares = stage.zone_mates(old)
    how = blow.random.choice(["dead", "frozen", "isolated"])
    async with Client(cluster.client, patience_s=REJOIN_S) as client:
        await client.call("POST", "/v1/settings", {"name": HEAL_AFTER, "value": str(HEAL_AFTER_S_MIN)})
        with (
            stage.fault("lose member", [old], how, cut_off=how == "isolated", joins=new, leaves=old),
            _away(stage, old, how),
        ):
            await asyncio.sleep(HEAL_AFTER_S_MIN)
            # Another member that was down for long would be replaced too, and another spare would be chosen.
            struck = [blow.random.choice(stage.other_members([old])), *[new] * (not other_spares)]
            async with _mishaps(replace(blow, hold_s=1), struck, JOINING_S, new):
                pass
            await _placed(stage, f"{new} did not take over", lambda listed: old not in listed)
            cluster.names[cluster.names.index(old)] = new
        await client.call("POST", "/v1/settings", {"name": HEAL_AFTER, "value": None})
    await _insist(blow, ["refresh"], REQUESTS_S)
    await _haunt(blow, old)


async def heal(blow: Blow) -> None:
    """A worker stays away until its groups have been rebuilt elsewhere, and comes back believing in them."""
    stage, name = blow.stage, await _a_worker(blow)
    leader, how = await stage.cluster.leader(), blow.random.choice(["dead", "frozen", "isolated"])
    with stage.fault("heal", [name], how, cut_off=how == "isolated"), _away(stage, name, how):
        async with _mishaps(blow, [leader], GONE_AFTER_S + JOINING_S):
            await asyncio.sleep(GONE_AFTER_S)
        await _placed(stage, f"{name}'s groups were not rebuilt", lambda listed: not listed[name].groups)
    await _placed(stage, f"{name} got no groups back", lambda listed: listed[name].groups > 0)


async def rolling_restart(blow: Blow) -> None:
    stage, cluster = blow.stage, blow.stage.cluster
    unlucky = blow.random.choice(stage.machines)
    with stage.fault("rolling restart", []):
        for name in blow.random.sample(stage.machines, len(stage.machines)):
            bystanders = blow.random.sample(stage.others([name]), name == unlucky)
            async with _mishaps(blow, bystanders, 1.0):
                with stage.fault("restart", [name]):
                    os.kill(cluster.pid(name), signal.SIGTERM)
                    ended = await asyncio.to_thread(
                        os.waitid, os.P_PID, cluster.pid(name), os.WEXITED | os.WNOWAIT
                    )
                    cluster.kill(name)
                    stage.start(name)
                if not ended or ended.si_status:
                    raise Unavailable(f"{name} did not end cleanly on SIGTERM: {ended}")
            await cluster.ready(REJOIN_S)


CHANGES: dict[str, Injector] = {
    "add machine": add_machine,
    "remove machine": remove_machine,
    "replace member": replace_member,
    "lose member": lose_member,
    "heal": heal,
    "rolling restart": rolling_restart,
}


async def _a_worker(blow: Blow) -> str:
    if not blow.stage.workers:
        await add_machine(blow)
        await blow.stage.cluster.ready(REJOIN_S)
    return blow.random.choice(blow.stage.workers)


def _in_folder(stage: Stage) -> list[str]:
    return [machine.name for machine in load_cluster(stage.cluster.folder).machines]


# What goes wrong meanwhile


@contextlib.asynccontextmanager
async def _mishaps(
    blow: Blow, machines: Sequence[str], within_s: float, newcomer: str = "", cue: asyncio.Event | None = None
) -> AsyncIterator[None]:
    """Strikes about half of these machines, soon after the cue. Leaving waits until they run again."""

    async def strike(name: str, random: Random) -> None:
        if cue:
            await cue.wait()
        await asyncio.sleep(random.uniform(0, within_s))
        # A newcomer has the leaving member's address only from the log, where it may not be the proxy's.
        kind = random.choice([*_CRASHES, *["isolate"] * (name != newcomer)])
        hold_s = random.uniform(1, max(1, blow.hold_s))
        await faults.INJECTORS[kind](replace(blow, kind=kind, machine=name, hold_s=hold_s, random=random))

    async with asyncio.TaskGroup() as tasks:
        for name in machines:
            if blow.random.random() < 0.5:
                tasks.create_task(strike(name, Random(blow.random.getrandbits(64))))
        yield


@contextlib.contextmanager
def _perhaps_dead(blow: Blow, name: str) -> Iterator[list[str]]:
    """A machine is often removed because it has died. Gives its name if it has not."""
    if blow.random.random() < 0.6:
        yield [name]
    else:
        with blow.stage.fault("die", [name]):
            blow.stage.cluster.kill(name)
            yield []


async def _haunt(blow: Blow, name: str) -> None:
    """One that was dead comes back, with its disk and its old folder, and has not heard that it is out."""
    if name not in blow.stage.cluster.running:
        blow.stage.start(name)
    await asyncio.sleep(JOINING_S)
    blow.stage.retire(name)


@contextlib.contextmanager
def _away(stage: Stage, name: str, how: str) -> Iterator[None]:
    if how == "isolated":
        with stage.network.cut(faults.both_ways([name], stage.others([name]))):
            yield
    else:
        cluster = stage.cluster
        leave, come_back = (cluster.kill, stage.start) if how == "dead" else (cluster.freeze, cluster.resume)
        leave(name)
        yield
        come_back(name)


# The operator


async def _order(
    blow: Blow, words: list[str], victims: Sequence[str], done: Callable[[], bool] = lambda: False
) -> None:
    called = blow.stage.network.client_called
    called.clear()
    async with _mishaps(blow, victims, REQUESTS_S, cue=called):
        await _insist(blow, words, REQUESTS_S, done)


async def _insist(
    blow: Blow, words: list[str], kill_within_s: float, done: Callable[[], bool] = lambda: False
) -> None:
    """Runs `galewatch machine`, perhaps kills it, and runs it again for as long as its outcome is unknown."""
    stage, deadline = blow.stage, time.time() + COMMAND_S
    doomed, kill_after_s = blow.random.random() < 0.5, blow.random.uniform(0, kill_within_s)
    output = b""
    while time.time() < deadline:
        stage.put_operator_behind_proxies()
        stage.network.client_called.clear()
        async with _command(stage, words) as process:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(deadline - time.time()) as life:
                    if doomed:
                        await stage.network.client_called.wait()
                        life.reschedule(asyncio.get_running_loop().time() + kill_after_s)
                    output, _ = await process.communicate()
            status, doomed = process.returncode, False
        if status is None:
            with stage.fault("kill command", [], " ".join(words[:2])):
                pass
        if status == 0 or done():
            return
        if status is not None and (status != 1 or b"Traceback" in output):
            break
    raise Unavailable(f"`galewatch machine {' '.join(words)}` did not succeed: {output.decode()[-2000:]}")


@contextlib.asynccontextmanager
async def _command(stage: Stage, words: list[str]) -> AsyncIterator[Process]:
    arguments = "-m", "galewatch", "machine", *words, "--cluster", str(stage.cluster.folder)
    process = await asyncio.create_subprocess_exec(sys.executable, *arguments, stdout=PIPE, stderr=STDOUT)
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


async def _placed(stage: Stage, failure: str, wanted: Callable[[dict[str, Listed]], bool]) -> None:
    """Waits until the machines are as wanted, and each zone has exactly one voting replica of each group."""
    deadline = time.time() + REJOIN_S
    async with Client(stage.cluster.client, patience_s=REJOIN_S) as client:
        while True:
            groups = stage.groups  # Before the read, which an edit may overtake.
            listed = msgspec.convert(await client.call("GET", "/v1/machines", expect_s=2), list[Listed])
            voted = groups_voted_for(listed)
            whole = set(voted) == {groups}
            if whole and wanted({one.machine.name: one for one in listed}):
                return
            if time.time() > deadline or max(voted) > groups:
                raise Unavailable(f"{failure}: {listed}")
            await asyncio.sleep(LOOK_EVERY_S)
