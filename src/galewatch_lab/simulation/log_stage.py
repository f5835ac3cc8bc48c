"""The log alone: real members and stores, with messages that are lost, repeated and reordered one by one.

This is the cheap kind of run. Its driver does what `log.server` does, without the sockets and the tasks.
"""

import asyncio
import itertools
import math
import random
from collections.abc import Callable
from typing import Any

import msgspec

from galewatch.cluster.config import Machine
from galewatch.log.entries import Appended, BatchStored, FrameBatch, Head, Kind
from galewatch.log.ledger.orders import FORMAT
from galewatch.log.messages import Message
from galewatch.log.raft.member import Member
from galewatch.log.requests import Answer, Declined
from galewatch.log.storage.disk import DiskFull
from galewatch.log.storage.store import Job
from galewatch_lab.simulation.disk import SyncFailed
from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.process import Process
from galewatch_lab.simulation.stage import PROGRESS_S, Stage
from galewatch_lab.simulation.timeline import Broken, Timeline

_FULL_DISK_RETRY_S = 0.25
_ROUTINE = FORMAT + msgspec.msgpack.encode({"type": "report"})
"""A record that starts so leaves its round open."""

Request = Callable[[Member, int], object]
Reply = Callable[[Answer], object]
Guides = list[Host] | None
"""The machines that a client asks who leads. Without them it guesses."""


class Driver:
    def __init__(self, stage: "LogStage", process: Process) -> None:
        self._stage, self._process, self._host = stage, process, process.host
        host, rng = process.host, random.Random(stage.timeline.rng.getrandbits(64))
        self._member = host.member = Member(
            host.name, "cluster", host.configured, host.disk, host.witness, host, rng, stage.settings
        )
        self._replies: dict[int, Reply] = {}
        self._numbers = itertools.count()
        self._stirred, self._works = False, 0
        stage.drivers[host.name] = self
        self._beat()

    def on_message(self, message: Message) -> None:
        self._process.deliver(self._receive, message)

    def on_request(self, request: Request, reply: Reply) -> None:
        self._process.deliver(self._start, request, reply)

    def _beat(self) -> None:
        self._process.call_later(self._member.tick(), self._beat)
        self._stir()

    def _wake(self, after_work: int) -> None:
        if after_work == self._works:
            self._member.wake()
            self._stir()

    def _receive(self, message: Message) -> None:
        self._member.receive(message)
        self._stir()

    def _start(self, request: Request, reply: Reply) -> None:
        self._replies[number := next(self._numbers)] = reply
        if request(self._member, number) is not False:
            self._stir()

    def _stir(self) -> None:
        if not self._stirred:
            self._stirred = True
            self._process.call_soon(self._work)

    def _work(self) -> None:
        self._stirred, self._works = False, self._works + 1
        stage, network = self._stage, self._stage.network
        work = self._member.take_work()
        stage.audit.inspect(self._host, self._member)
        for name, message in work.messages:
            network.send(self._host, network.hosts[name], stage.deliver, name, message)
        for number, answer in work.answers:
            network.send(self._host, stage.outside, self._replies.pop(number), answer)
        if work.job is not None:
            self._run(work.job)
        if work.chore is not None:
            self._process.in_thread(work.chore, self._chore_ended)
        if work.rest_s < math.inf:
            self._process.call_later(work.rest_s, self._wake, self._works)

    def _run(self, job: Job) -> None:
        def ended(_: None, error: Exception | None) -> None:
            if isinstance(error, DiskFull):
                self._member.job_found_disk_full()
                self._process.call_later(_FULL_DISK_RETRY_S, self._run, job)
            elif self._survives(error):
                self._member.job_done()
                self._stir()

        self._process.in_thread(job.run, ended)

    def _chore_ended(self, outcome: Any, error: Exception | None) -> None:
        if self._survives(error):
            self._member.chore_done(outcome)
            self._stir()

    def _survives(self, error: Exception | None) -> bool:
        if isinstance(error, SyncFailed):
            self._stage.timeline.after(0, self._host.crash, self._process)
        elif error is not None:
            raise error
        return error is None


class LogStage(Stage):
    def __init__(self, timeline: Timeline) -> None:
        super().__init__(timeline)
        self.storm_s, self.fault_s_max = timeline.rng.uniform(3, 12), timeline.between(1, 5)
        self.fault_gap_s = timeline.between(0.15, 1)
        self.drivers: dict[str, Driver] = {}
        self._clients: list[asyncio.Task[object]] = []
        self._pace_s = timeline.between(0.1, 0.6)
        self._newest_index = 0
        """The highest that any client has been told of."""
        self._declined: set[bytes] = set()

    def equip(self, host: Host, machine: Machine) -> None:
        host.programs["log"] = lambda process: Driver(self, process)

    def deliver(self, name: str, message: Message) -> None:
        if name in self.drivers:
            self.drivers[name].on_message(message)

    async def open(self) -> None:
        clients = self._produce("a"), self._produce("b"), self._write_records(), self._read()
        self._clients = [self.spawn(client) for client in clients]

    async def replace_member(self, old: Host, new: Machine) -> None:
        done: list[bool | Declined] = []
        while True not in done:
            await asyncio.sleep(0.2)
            if driver := self.drivers.get(self._choose_member().name):
                self.timeline.after(
                    0,
                    driver.on_request,
                    lambda member, _: done.append(member.replace(old.name, new)),
                    done.count,
                )

    async def demand_progress(self, healed: list[Host]) -> None:
        async def write_then_read() -> None:
            """The other clients guess who leads, and by chance may ask only one that froze while it did."""
            while not isinstance(await self._write_record(healed), Appended):
                pass
            while not isinstance(await self._read_head(healed), Head):
                pass

        deadline = self.timeline.now + PROGRESS_S
        await self.demand_end("a write and a read", write_then_read(), deadline)
        index = self._newest_index
        intact = [host for host in healed if not host.hurt]
        await self.demand(
            f"every healed member should reach entry {index}",
            lambda: all(
                h not in self.hosts or (h.member and h.member.store.commit_index >= index) for h in intact
            ),
            deadline,
        )

    async def write_stop(self) -> None:
        while not isinstance(await self._append(Kind.STOP, b"stop", [], self.log_hosts), Appended):
            pass

    async def close(self) -> None:
        for client in self._clients:
            client.cancel()
        if any(entry.payload in self._declined for entry in self.audit.entries):
            raise Broken("a record that was declined has committed")

    # Clients

    def _choose_member(self) -> Host:
        """Usually one that believes that it leads, rightly or not."""
        hosts = self.log_hosts
        leaders = [host for host in hosts if host.member and host.member.leads]
        return self.timeline.rng.choice(leaders if leaders and self.timeline.chance(0.9) else hosts)

    def _leader_named_by(self, guides: list[Host]) -> Host:
        guide = self.timeline.rng.choice(guides)
        leader = guide.member and guide.member.status().leader
        return self.network.hosts[leader] if leader else guide

    async def _rest(self) -> None:
        await asyncio.sleep(self.timeline.rng.expovariate(1 / self._pace_s))

    async def _ask(self, request: Request, guides: Guides) -> Answer | None:
        host = self._leader_named_by(guides) if guides else self._choose_member()
        answer = asyncio.get_running_loop().create_future()

        def finish(outcome: Answer | None) -> None:
            if not answer.done():
                answer.set_result(outcome)

        self.timeline.after(self.timeline.between(0.1, 1.5), finish, None)
        if host.name in self.drivers:
            delay_s = self.network.delay_s(self.outside, host)
            self.timeline.after(delay_s, self.drivers[host.name].on_request, request, finish)
        result: Answer | None = await answer
        return result

    def _payload(self) -> bytes:
        filler = self.timeline.rng.randbytes(int(self.timeline.between(1, 1500)))
        return b"%d " % next(self.timeline.serials) + filler

    async def _append(
        self, kind: Kind, payload: bytes, batches: list[FrameBatch], guides: Guides = None
    ) -> Answer | None:
        await self._rest()
        is_hurried = self.timeline.chance(0.3)
        answer = await self._ask(
            lambda member, number: member.append(number, kind, payload, batches, is_hurried=is_hurried),
            guides,
        )
        if isinstance(answer, Appended):
            entry = self.audit.entries[min(answer.index, self.audit.head.index)]
            if (entry.index, entry.batches) != (answer.index, batches) or (
                entry.count and entry.payload != payload
            ):
                raise Broken(f"an acknowledged entry is not in the log: {answer.index}")
            self._newest_index = max(self._newest_index, answer.index)
        return answer

    async def _produce(self, producer: str) -> None:
        """Sends each batch until it is acknowledged, at times in one frame with repeats of earlier ones."""
        rng, sent = self.timeline.rng, []
        for seq in itertools.count(1):
            sent.append(FrameBatch(rng.randint(1, 50), producer, seq, rng.getrandbits(64)))
            answer = None
            while not isinstance(answer, Appended):
                batches = [*rng.choices(sent[-60:], k=rng.choice([0, 0, 1, 2])), sent[-1]]
                answer = await self._append(Kind.EVENTS, self._payload(), batches)
            for batch, verdict in zip(batches, answer.verdicts, strict=True):
                if verdict != BatchStored(self.audit.batches.get((producer, batch.seq), 0), batch.count):
                    raise Broken(
                        f"a batch was given the wrong answer: {batch.seq} of {producer} got {verdict}"
                    )

    async def _write_records(self) -> None:
        while True:
            await self._write_record()

    async def _write_record(self, guides: Guides = None) -> Answer | None:
        payload = self.timeline.rng.choice([_ROUTINE, b""]) + self._payload()
        answer = await self._append(Kind.RECORD, payload, [], guides)
        if isinstance(answer, Declined):
            self._declined.add(payload)
        return answer

    async def _read(self) -> None:
        while True:
            await self._read_head()

    async def _read_head(self, guides: Guides = None) -> Answer | None:
        await self._rest()
        floor = self._newest_index
        answer = await self._ask(Member.barrier, guides)
        if isinstance(answer, Head):
            if not floor <= answer.index <= self.audit.head.index:
                raise Broken(f"a read was stale: it ended at entry {answer.index}, after {floor} was seen")
            self._newest_index = max(self._newest_index, answer.index)
        self.read(self.timeline.rng.choice(self.log_hosts), self.timeline.rng.randint(1, floor + 1))
        return answer
