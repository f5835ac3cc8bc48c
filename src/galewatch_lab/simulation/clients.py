"""The world outside a simulated cluster: a tiny fleet in constant trouble, its readers and its operator.

They speak HTTP like any client, and write down all that they see for the checker.
"""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, TypeVar

import aiohttp
import msgspec
from msgspec.structs import replace

from galewatch.client.access import Access
from galewatch.client.client import GENERATION_HEADER
from galewatch.cluster.config import Machine
from galewatch.errors import InvalidInput
from galewatch_lab.check.api import Decision, Host, Inventory, Patch, Service, Tenant, batch_digest
from galewatch_lab.check.checks.live import ACTION_END_S
from galewatch_lab.check.client import TIMEOUT_S, RecordingClient
from galewatch_lab.check.reading.history import ENDED
from galewatch_lab.check.record import Answer, Batch, Call, OperatorRequest, Patched
from galewatch_lab.fleet.random_policy import random_patch
from galewatch_lab.fleet.random_rollouts import random_flag, rollout_step
from galewatch_lab.simulation.stage import PORT, Stage
from galewatch_lab.simulation.timeline import Broken

Read = TypeVar("Read", bound=Call)
Item = TypeVar("Item", bound=Host | Tenant | Service)
Event = dict[str, Any]

CANARY = "canary"
"""A tenant that nothing troubles until progress is demanded."""
_HOSTS = [f"h{number}" for number in range(14)]
_TENANTS = [f"t{number}" for number in range(4)]
# The fleet's budget is two drains, and each rack's is one.
INVENTORY = Inventory(
    [Host(host, f"r{number % 3}") for number, host in enumerate(_HOSTS)],
    [Tenant(tenant) for tenant in (*_TENANTS, CANARY)],
    [Service(f"s{n}", f"g{n % 3}", _TENANTS[n % 4], _HOSTS[n : n + 1 + n % 3], "v0") for n in range(6)],
)
_ROOM_TO_CHURN = Inventory(
    INVENTORY.hosts,
    INVENTORY.tenants,
    [replace(service, hosts=_HOSTS[n : n + 6]) for n, service in enumerate(INVENTORY.services)],
)
_PAGE_ENTRIES = 100_000
_SAMPLE_GAP_S = 1e-5
"""Samples of one series with the same time count as one."""


def _patched(old: Inventory, patch: Patch) -> Inventory:
    def merged(items: list[Item], given: list[Item], gone: list[str]) -> list[Item]:
        return [item for item in {item.id: item for item in (*items, *given)}.values() if item.id not in gone]

    return Inventory(
        merged(old.hosts, patch.hosts, patch.remove.hosts),
        merged(old.tenants, patch.tenants, patch.remove.tenants),
        merged(old.services, patch.services, patch.remove.services),
    )


class Clients:
    def __init__(
        self, stage: Stage, token: str, inventory: Inventory, before: "Clients | None" = None
    ) -> None:
        """Give the clients that a restore has ended, and these go on with their record."""
        self._stage, self._timeline, self._rng = stage, stage.timeline, stage.timeline.rng
        access = Access({f"n{n}": f"http://127.0.0.{n}:{PORT}" for n in range(1, 255)}, token)
        self._access, self._session = access, access.session(TIMEOUT_S)
        self.recorder = RecordingClient(access, self._session)
        self._restores: int = before._restores + 1 if before else 0
        self._unanswered: OperatorRequest | None = before._unanswered if before else None
        self.recorder.seen += before.recorder.seen if before else []
        self.decisions: list[Decision] = []
        self.hosts = stage.hosts
        """Those that they try."""
        self.troubled = True
        self.regroups = True
        """Whether a change of the inventory may add or empty a group."""
        self._inventory = inventory
        self._rolling_out: dict[str, str] = {}
        """The version that each service's listed instances are moving to."""
        self.publish: Callable[[Inventory], None] | None = None
        """Given if changes go to the inventory's source, and not to the cluster."""
        self.head = 0
        """The last position that was acknowledged."""
        self._seqs: dict[str, int] = {}
        self._versions = itertools.count(1)
        spawn, suffix = stage.spawn, str(self._restores or "")
        self._writers = [*(spawn(self._produce(name + suffix)) for name in "ab"), spawn(self._operate())]
        if inventory != INVENTORY or self._timeline.chance(0.5):
            self._writers.append(spawn(self._churn("churn" + suffix)))
        self._readers = [spawn(self._follow()), spawn(self._probe())]

    def find_at(self, moved: Machine) -> None:
        self._access.urls[moved.name] = f"http://{moved.host}:{moved.port}"

    def cancel(self) -> None:
        for task in *self._writers, *self._readers:
            task.cancel()

    async def finish(self) -> None:
        """Waits for actions to end. The last reads of decisions and of states each cover the one before."""
        await asyncio.wait(self._writers)
        for reader in self._readers:
            reader.cancel()
        deadline, ended = time.time() + ACTION_END_S + 1, set[str]()
        while True:
            await self.read_decisions()
            states = {action: await self._state(action) for action in self.actions if action not in ended}
            ended.update(action for action, state in states.items() if state in ENDED)
            if set(states.values()) <= {*ENDED, "unknown"} or time.time() > deadline:
                return
            await asyncio.sleep(1)

    async def _state(self, action: str) -> str | None:
        read = await self.insist(lambda machine: self.recorder.action(machine, action))
        return read.view.state if read.view else None

    async def insist(self, request: Callable[[str], Awaitable[Read]]) -> Read:
        while not 0 < (call := await request(self._choose_host())).status < 500:
            await asyncio.sleep(0.1)
        return call

    def _choose_host(self) -> str:
        """Not one that an operator has removed and switched off."""
        return self._rng.choice([host for host in self.hosts if not host.stays_down] or self.hosts).name

    # Evidence

    def _incident(self) -> list[Event]:
        rng = self._rng
        service, host, tenant = (
            rng.choice(self._inventory.services),
            rng.choice(_HOSTS[:8]),
            rng.choice(_TENANTS),
        )
        bad, run = rng.random() < 0.6, rng.choice([1, 3, 3, 3])
        instances: list[Event] = [{"host": one} for one in service.hosts]
        if service.instances is not None:
            instances = [{"host": one.host, "instance": one.id} for one in service.instances]
        errors = [
            {"service": service.id, **one, "signal": "error_rate", "value": 0.1 * bad}
            for one in rng.sample(instances, rng.randint(1, len(instances))) * run
        ]
        deploy: Event = {"service": service.id, "signal": "deploy", "text": f"v{next(self._versions)}"}
        # Noise: spikes, which never come three in a row, and values between the thresholds.
        noise = [20 * (n % 3 > 0) if rng.random() < 0.3 else rng.choice([0, 0, 0, 5]) for n in range(10)]
        choices: list[list[Event]] = [
            [{"host": host, "signal": "hw_errors", "value": 20 * bad}] * run,
            [{"tenant": tenant, "signal": "quota_used", "value": 2 * bad}] * run,
            errors,
            [deploy, *errors],
            [{"host": host, "signal": "hw_errors", "value": value} for value in noise],
            [{"host": host, "signal": "burn_in", "value": rng.randrange(2)}],
            [{"tenant": tenant, "signal": "launch", "value": rng.randrange(2)}],
        ]
        chosen = rng.choices(choices, [4, 4, 2, 1.5, 1, 1, 1])[0]
        if deploy in chosen and service.instances is not None:
            self._rolling_out[service.id] = deploy["text"]
        return chosen

    async def _produce(self, producer: str) -> None:
        pace_s = self._timeline.between(0.3, 1.0)
        while self.troubled:
            await asyncio.sleep(self._rng.expovariate(1 / pace_s))
            events = [event for _ in range(self._rng.randint(1, 3)) for event in self._incident()]
            if self._timeline.chance(0.1):
                # Enough to make every prefix before it more than 500 entries old.
                events += [{"service": "s0", "host": "h0", "signal": "latency_ms", "value": 80}] * 520
            await self.send(producer, events)

    async def send(self, producer: str, events: list[Event]) -> None:
        """Returns once it is acknowledged. Some batches are sent once more after that."""
        seq = self._seqs[producer] = self._seqs.get(producer, 0) + 1
        # A wrong clock may have dragged log time ahead, and older evidence would count for nothing.
        ts = max(time.time(), self._stage.audit.head.time)
        stamped = [{"ts": ts + number * _SAMPLE_GAP_S, **event} for number, event in enumerate(events)]
        body = msgspec.json.Encoder().encode_lines(stamped)
        batch = Batch(producer, seq, time.time(), len(events), batch_digest(body), [])
        self.recorder.seen.append(batch)
        for _ in range(1 + self._timeline.chance(0.1)):
            answer = await self.insist(partial(self._deliver, "POST", "events", batch, body))
            if answer.status != 200:
                raise Broken(f"a good batch was refused: {seq} of {producer} got {answer}")
            self.head = max(self.head, answer.first + answer.count - 1)

    async def _deliver(
        self, method: str, path: str, batch: Batch | Patched, body: bytes, machine: str
    ) -> Answer:
        url = f"{self._access.urls[machine]}/v1/{path}?producer={batch.producer}&seq={batch.seq}"
        invoked, status, stored = time.time(), 0, dict[str, int]()
        patience = aiohttp.ClientTimeout(self._timeline.between(0.5, 4))
        try:
            async with self._session.request(method, url, data=body, timeout=patience) as response:
                stored, status = await response.json() if response.status == 200 else {}, response.status
        except (aiohttp.ClientError, TimeoutError):
            pass
        finally:
            first, count = (
                stored.get("first") or stored.get("position", 0),
                stored.get("count", status == 200),
            )
            batch.answers.append(Answer(machine, invoked, time.time(), status, first, int(count)))
        return batch.answers[-1]

    # The inventory

    async def _churn(self, producer: str) -> None:
        pace_s, seq = self._timeline.between(0.2, 3.0), 1
        while self.troubled:
            await asyncio.sleep(self._rng.expovariate(1 / pace_s))
            if self._is_disruptive(patch := self._next_patch()):
                continue
            if self.publish:
                self._inventory = _patched(self._inventory, patch)
                self.publish(self._inventory)
                continue
            self.recorder.seen.append(sent := Patched(producer, seq, time.time(), patch, []))
            body = msgspec.json.encode(patch)
            if (await self.insist(partial(self._deliver, "PATCH", "inventory", sent, body))).status == 200:
                self._timeline.marks["inventory: a change was made"] += 1
                self._inventory, seq = _patched(self._inventory, patch), seq + 1

    def _next_patch(self) -> Patch:
        """Rollouts go in fits and starts, so they overlap, stall and are overtaken by rollbacks."""
        rng, now = self._rng, self._inventory
        for decision in self.decisions[-3:]:
            if decision.action and "to" in decision.action.params and rng.random() < 0.3:
                self._rolling_out[decision.action.target] = str(decision.action.params["to"])
        if listed := [service for service in now.services if service.instances is not None]:
            flag = random_flag(rng, now)
            if rng.random() < 0.1 and all(tenant.id != CANARY for tenant in flag.tenants):
                return flag
            if self.publish or rng.random() < 0.8:
                service = rng.choice([one for one in listed if one.id in self._rolling_out] * 3 + listed)
                version = self._rolling_out.get(service.id, service.version)
                hosts = [host.id for host in now.hosts]
                return Patch(services=[rollout_step(rng, service, version, hosts, time.time())])
        return random_patch(rng, now, _ROOM_TO_CHURN)

    def _is_disruptive(self, patch: Patch) -> bool:
        """The operator's targets stay, so that a request that is sent again is not refused."""
        groups = {service.id: service.group for service in INVENTORY.services}
        regroups = patch.remove.services or any(one.group != groups[one.id] for one in patch.services)
        gone = patch.remove.tenants or set(patch.remove.hosts) & set(_HOSTS[:8])
        return bool(gone or (regroups and not self.regroups))

    # Readers

    @property
    def actions(self) -> list[str]:
        return [each.action.id for each in self.decisions if each.outcome == "act" and each.action]

    async def read_decisions(self) -> None:
        after = len(self.decisions)
        read = await self.insist(lambda machine: self.recorder.decisions(machine, after, 10_000))
        self.decisions += read.decisions[len(self.decisions) - after :]

    async def _follow(self) -> None:
        while True:
            await asyncio.sleep(self._rng.expovariate(2))
            await self.read_decisions()

    async def _probe(self) -> None:
        """Never waits for an answer before the next question, so that frozen machines are asked too."""
        rng, recorder = self._rng, self.recorder
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(rng.expovariate(2))
                machine = rng.choice(self.hosts).name
                probes: list[Callable[[], Any]] = [
                    partial(recorder.status, machine),
                    partial(recorder.log, machine, max(1, self.head - 3), 40),
                    partial(recorder.log, machine, rng.randint(1, self.head + 1), 10),
                    partial(recorder.decisions, machine, rng.randint(0, len(self.decisions)), 1000),
                    *(partial(recorder.action, machine, action) for action in self.actions[-2:]),
                ]
                tasks.create_task(rng.choice(probes)())

    async def read_log(self) -> list[bytes]:
        pages: list[bytes] = []

        async def read(machine: str) -> Call:
            call, page = await self.recorder.page(machine, 1 + len(pages) * _PAGE_ENTRIES, _PAGE_ENTRIES)
            if call.status == 200:
                pages.append(page)
            return call

        while not pages or pages[-1].count(b"\n") == _PAGE_ENTRIES:
            await self.insist(read)
        return pages

    # The operator

    async def order(
        self,
        method: str,
        path: str,
        body: object = None,
        may_refuse: bool = False,
        generation: int | None = None,
    ) -> Any:
        """Makes a request that is safe to repeat, until it is answered."""
        headers = {} if generation is None else {GENERATION_HEADER: str(generation)}
        while True:
            url = f"{self._access.urls[self._choose_host()]}/v1/{path}"
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with self._session.request(method, url, json=body, headers=headers) as response:
                    if response.status == 200 or (may_refuse and response.status == 400):
                        return await response.json()
                    if response.status != 503:
                        raise Broken(f"an order was refused: {method} {path}: {await response.text()}")
            await asyncio.sleep(0.1)

    async def _operate(self) -> None:
        rng = self._rng
        if asked := self._unanswered:  # Only an answer tells the checker that a decision was a person's.
            self.recorder.seen.append(asked)
            with contextlib.suppress(InvalidInput):  # Its prefix may have been lost.
                await self._ask(asked)
        while True:
            self._unanswered = None
            await asyncio.sleep(rng.expovariate(1 / 4))
            if not self.troubled:
                return
            kind, target = rng.choice(
                [("drain_host", rng.choice(_HOSTS[:8])), ("throttle_tenant", rng.choice(_TENANTS))]
            )
            key, kind = f"k{next(self._timeline.serials)}", rng.choice([kind, f"un{kind}"])
            prefix = self.head // 2 if self._timeline.chance(0.2) else self.head
            self._unanswered = OperatorRequest("", time.time(), time.time(), 0, key, kind, target, {}, prefix)
            try:
                for _ in range(rng.randint(1, 2)):
                    await self._ask(self._unanswered)
            except InvalidInput as refusal:
                if "set aside" not in str(refusal):
                    raise

    async def _ask(self, asked: OperatorRequest) -> None:
        what = asked.key, asked.kind, asked.target, asked.prefix
        await self.insist(lambda machine: self.recorder.request(machine, *what))
