"""One real gate process, over TLS, given a recorded log at the pace at which it was written.

Another process plays its log member and its zone: workers that pull a share each, executors, and gateways
that follow decisions and ask how far it has come. The gate is told that those workers exist, whatever the
log says. Deciding is timed apart, so that the rest can be seen.

Run it at commit 5113aea, the last where the gate dealt the shares.

    [REMOTE=1] python lone_gate.py LOG WORKERS [PORT]
"""

import asyncio
import gc
import os
import subprocess
import sys
import tempfile
import time
from bisect import bisect_right
from pathlib import Path
from types import SimpleNamespace

import msgspec
import uvloop

from galewatch.cluster.config import Cluster, LocalMachine, Machine, Port
from galewatch.cluster.folder import write_cluster
from galewatch.errors import Unavailable
from galewatch.gate import api, server
from galewatch.gate.gate import Gate
from galewatch.gate.state.roster import Roster, Worker
from galewatch.log import api as log_api
from galewatch.log.entries import Entry, Head, Kind, LogStatus
from galewatch.log.ledger.ledger import Members
from galewatch.wire.rpc import Link, Method, Server

SPENT = Method("spent", None, tuple[float, float, float])


class WithWorkers:
    """A gate, as its feeds and errands see it."""

    def __init__(self, gate, local_machine, count):
        self._gate, self._roster = gate, Roster()
        self._names, self._local_machine = [f"w{number}" for number in range(count)], local_machine

    def __getattr__(self, name):
        return getattr(self._gate, name)

    @property
    def memory(self):
        groups, memory = self._gate.world.groups, self._gate.memory
        if not self._roster.workers and len(groups) > 1:
            for number, name in enumerate(self._names):
                share = dict.fromkeys(groups[number :: len(self._names)])
                self._roster.workers[name] = Worker(self._local_machine.machine, "s", groups=share)
        kept = {name: getattr(memory, name) for name in ("dossiers", "totals", "controls")}
        return SimpleNamespace(roster=self._roster, **kept)


def be_the_gate(folder, count):
    local_machine, deciding, control, on = (
        LocalMachine.load(Path(folder), "n1"),
        [0.0],
        Gate._control,
        Server.serve,
    )

    def timed(gate, entry):
        start = time.thread_time()
        control(gate, entry)
        deciding[0] += time.thread_time() - start

    async def spent(_):
        return time.process_time(), time.thread_time(), deciding[0]

    def serve(self, port):
        self.on(SPENT, spent)
        return on(self, port)

    Gate._control, Server.serve = timed, serve
    feeds, errands = server.Feeds, server.Errands
    server.Feeds = lambda gate: feeds(WithWorkers(gate, local_machine, count))
    server.Errands = lambda gate: errands(WithWorkers(gate, local_machine, count))
    server.GateServer._check = lambda self, session: self._reach(session.index)
    gc.freeze()
    gc.set_threshold(100_000, 20, 100)
    uvloop.run(server.serve(local_machine))


async def be_the_rest(local_machine, gate, entries, count):
    first = next(number for number, entry in enumerate(entries) if entry.kind is Kind.EVENTS)
    times, start, waits, lost = [entry.steady - entries[first].steady for entry in entries], None, [], set()

    def head():
        return first if start is None else max(first, bisect_right(times, time.monotonic() - start))

    async def read(asked):
        index, _, bytes_max = msgspec.structs.astuple(asked.span)
        deadline = time.monotonic() + asked.wait_s
        while head() < index and time.monotonic() < deadline:
            await asyncio.sleep(0.002)
        found = []
        for entry in entries[index - 1 : head()]:
            found.append(entry)
            if (bytes_max := bytes_max - len(entry.payload)) <= 0:
                break
        return found

    async def status(_):
        return LogStatus(True, "n1", 1, Head(head(), entries[head() - 1].last))

    async def view(_):
        return log_api.View(1, "n1", Members(local_machine.cluster.machines), None)

    async def members(_):
        return log_api.FromLeader(members=Members(local_machine.cluster.machines))

    async def worker(link, name, index):
        try:
            while True:
                update = await link.call(api.PULL_FEED, api.Session(name, "s", index), 60)
                if update.index > index:
                    waits.append(time.monotonic() - start - times[index])
                index = update.index
        except Unavailable:
            lost.add(name)

    async def executor(link, name, index=0):
        while True:
            index = (await ask(link, api.WORK, api.WorkWanted(name, index, []))).index
            await asyncio.sleep(0.002 * 5 * count)

    async def follower(link, after=0):
        while True:
            after += len((await ask(link, api.DECISIONS, api.Read(0, after, 1000, 1))).lines)
            await asyncio.sleep(0.02)

    async def pacer(link):
        while True:
            await ask(link, api.REACH, head())
            await asyncio.sleep(0.1)

    async def ask(link, method, request):
        while True:
            try:
                return await link.call(method, request, 60)
            except Unavailable:
                if gate.poll() is not None:
                    sys.exit("the gate has stopped")
                await asyncio.sleep(0.05)

    log = Server(local_machine)
    log.on(log_api.READ, read)
    log.on(log_api.STATUS, status)
    log.on(log_api.VIEW, view)
    log.on(log_api.LEADER, members)
    tasks, own = (
        [asyncio.create_task(log.serve(Port.LOG))],
        Link(local_machine, local_machine.machine, Port.GATE),
    )
    jobs, remote = [], {"remote": True} if "REMOTE" in os.environ else {}
    for name in (f"w{number}" for number in range(count)):
        link, other = (
            Link(local_machine, local_machine.machine, Port.GATE),
            Link(local_machine, local_machine.machine, Port.GATE),
        )
        opening = await ask(link, api.OPEN_FEED, api.Session(name, "s", first, **remote))
        jobs += [worker(link, name, opening.index), executor(other, name), follower(other), pacer(other)]
    before, start = await ask(own, SPENT, None), time.monotonic()
    tasks += map(asyncio.create_task, jobs)
    await asyncio.sleep(times[-1])
    await ask(own, api.REACH, len(entries))
    behind = time.monotonic() - start - times[-1]
    whole, main, deciding = (b - a for a, b in zip(before, await ask(own, SPENT, None), strict=True))
    print(
        f"{count} workers: deciding {deciding:.1f} s, the rest of the main thread {main - deciding:.2f} s, "
        f"other threads {whole - main:.2f} s, so {(whole - deciding) / entries[-1].last * 1e9:.0f} ns "
        "an event. "
        f"Updates: {len(waits)}, median age {sorted(waits)[len(waits) // 2]:.2f} s, "
        f"oldest {max(waits):.2f} s. "
        f"Ended {behind:.1f} s behind, with {len(lost)} feeds lost, "
        f"at {(await ask(own, api.STATUS, None)).hash}"
    )


def main(log, count, port="14000"):
    entries = msgspec.msgpack.decode(Path(log).read_bytes(), type=list[Entry])
    machines = [Machine(f"n{zone + 1}", "127.0.0.1", int(port) + 20 * zone, zone, True) for zone in range(5)]
    with tempfile.TemporaryDirectory() as folder:
        write_cluster(Path(folder), Cluster(1, "lone", machines, "token", "secret", True))
        with subprocess.Popen([sys.executable, __file__, "gate", folder, count]) as gate:
            try:
                uvloop.run(be_the_rest(LocalMachine.load(Path(folder), "n1"), gate, entries, int(count)))
            finally:
                gate.kill()


if sys.argv[1] == "gate":
    be_the_gate(sys.argv[2], int(sys.argv[3]))
else:
    main(*sys.argv[1:])
