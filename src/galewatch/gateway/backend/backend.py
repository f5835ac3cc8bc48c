"""A gateway's connections to the log, the gate and the replicas, and its copies of what they know."""

import asyncio
import contextlib
import logging
import time
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import compress
from typing import NoReturn

import msgspec

from galewatch.cluster import roster
from galewatch.cluster.config import ZONES, LocalMachine, Port
from galewatch.errors import Refusal, Unavailable
from galewatch.gate import api, records
from galewatch.gate.client import GateClient
from galewatch.gateway.backend import fleet_jobs, founding
from galewatch.gateway.backend.names import SLOW_S as SLOW_S
from galewatch.gateway.backend.names import Names
from galewatch.gateway.backend.polls import DecisionPolls
from galewatch.gateway.backend.scrapers import ScraperWarnings
from galewatch.gateway.backend.settings import founding as first_settings
from galewatch.gateway.backend.siblings import Siblings
from galewatch.gateway.backend.site_tables import SiteTables
from galewatch.gateway.backend.tokens import TokenCopy
from galewatch.gateway.backend.unmatched import Unmatched
from galewatch.log.client import LogClient
from galewatch.log.entries import Head
from galewatch.log.ledger.basis import Basis, Outdated
from galewatch.notifier import Notifier
from galewatch.policy.catalog import Key
from galewatch.policy.parse import parse_accepted_policy
from galewatch.policy.sites.names import key_at
from galewatch.wire.machine import MachineClient
from galewatch.wire.rpc import Link

log = logging.getLogger(__name__)

REFRESH_EVERY_S = 0.5
RETRY_S = 0.1
FOUNDING_BYTES_PER_S = 5e6
"""A turn is longer by the time that a slow machine takes to read the inventory."""
FOUNDING_TURN_S = 1.5
LOG_PAGES_AT_ONCE = 4
LARGE_ANSWERS_AT_ONCE = 8
WARN_EVERY_S = 60.0
REVIEW_UNMATCHED_EVERY_S = 1.0
REVIEWED_PER_S, REVIEW_REST_S_MAX = 3000, 5
"""A review of so many names puts the next off by a second. Most come when patches are late in an overload."""
UNLISTED = "has been removed from the cluster, or has yet to be added"
_TIMER_EARLY_S = 0.002
"""A timer may be this early. Without the allowance, a quick chore would run twice for one beat."""


async def next_beat(period_s: float) -> None:
    """Sleeps until a multiple of the period, so that a gateway's chores share one wake-up and one barrier."""
    now = asyncio.get_running_loop().time()
    await asyncio.sleep(period_s - (now + _TIMER_EARLY_S) % period_s + _TIMER_EARLY_S)


class Backend:
    def __init__(self, local_machine: LocalMachine) -> None:
        self.local_machine = local_machine
        self.log = LogClient(local_machine)
        self.gates = GateClient(local_machine, self.log)
        self.order = self.gates.order
        self.names = Names(self.gates)
        self.decisions = DecisionPolls(self.gates)
        self.replicas = Link(local_machine, local_machine.machine, Port.REPLICAS)
        self.executor = Link(local_machine, local_machine.machine, Port.EXECUTOR)
        self.supervisor = MachineClient(local_machine)
        self.log_readers = asyncio.Semaphore(LOG_PAGES_AT_ONCE)
        self.large_answers = asyncio.Semaphore(LARGE_ANSWERS_AT_ONCE)
        self.decision_readers = asyncio.Semaphore(LARGE_ANSWERS_AT_ONCE)
        self.tokens = TokenCopy(local_machine, self.log)
        self.unmatched = Unmatched()
        self.scrapers = ScraperWarnings()
        self.siblings = Siblings(local_machine, self.supervisor, self.unmatched, self.scrapers)
        self._sites = SiteTables()
        self._warned_at: dict[str, float] = {}
        self._notifier = Notifier()

    @property
    def configured(self) -> bool:
        return self.names.settings is not None and self.names.settings.version > 0

    @property
    def settings(self) -> api.ClusterSettings:
        self.check_configured()
        assert self.names.settings
        return self.names.settings

    @property
    def sites(self) -> SiteTables:
        self._sites.follow(self.settings.controls)
        return self._sites

    def check_configured(self) -> None:
        """Before the cluster is founded, the gate would refuse a sound order, or apply a patch to nothing."""
        if not self.configured:
            raise Unavailable(
                f"{self.local_machine.machine.name} has not read the policy and inventory from the log yet"
            )

    @property
    def is_unlisted(self) -> bool:
        """Whether it was removed or replaced. A new log member is listed only once it votes."""
        here, listed = self.local_machine.machine, self.names.settings.machines if self.names.settings else []
        if not listed or any(one.name == here.name for one in listed):
            return False
        return not here.holds_log or roster.has_departed(self.local_machine)

    def check_listed(self) -> None:
        """Senders move to another machine at the refusal, so stopping this one then costs them nothing."""
        if self.is_unlisted:
            raise Unavailable(f"{self.local_machine.machine.name} {UNLISTED}")

    @property
    def basis(self) -> Basis:
        """Of events that are authorised and numbered now."""
        tokens, names = self.tokens.basis, self.names
        if tokens.generation != names.generation:
            raise Outdated("the log has begun a new generation")
        return Basis(tokens.generation, tokens.tokens_index, names.cursor.numbers, names.cursor.numbers_time)

    async def catch_up(self, *, numbers: bool = False) -> Head:
        """Brings in every token, policy and patch that was answered before this call. See `Names.reach`."""
        head = await self.log.barrier()
        await self.tokens.reach(head)
        await self.names.reach(head, numbers=numbers)
        return head

    async def head_index(self) -> int:
        """Reading the gate from this index on makes the read linearizable."""
        return (await self.log.barrier()).index

    async def warn(self, key: str, summary: str) -> None:
        """Has a person paged. The gate pages once an hour for a key, so there is no need to log each time."""
        if key not in self._warned_at or time.monotonic() - self._warned_at[key] > WARN_EVERY_S:
            await self.gates.append(records.Warn(key, summary))
            self._warned_at[key] = time.monotonic()

    async def watch_unmatched(self) -> NoReturn:
        while True:
            await next_beat(REVIEW_UNMATCHED_EVERY_S)
            await asyncio.sleep(min(self.unmatched.last_reviewed // REVIEWED_PER_S, REVIEW_REST_S_MAX))
            with contextlib.suppress(Unavailable):
                if self.unmatched.has_suspects:
                    await self.catch_up(numbers=True)
                await self.review_unmatched(time.time())

    async def review_unmatched(self, now: float) -> None:
        def are_unknown(keys: list[Key], instances: list[str | None]) -> list[bool]:
            names = self.names
            pairs = list(zip(names.index.are_absent(keys, instances), instances, strict=True))
            if not names.cursor.with_aliases:  # Only the catalog then shows which pods have left.
                listed = compress(pairs, names.index.were_listed(keys, instances))
                names.directory.note_left(one for is_absent, one in listed if is_absent and one)
            return [
                is_absent and not names.directory.has_left(key[1], instance)
                for key, (is_absent, instance) in zip(keys, pairs, strict=True)
            ]

        patience_s, sites = self.settings.policy.unknown_after_s, self.settings.controls.sites
        for example in self.unmatched.review(are_unknown, now, patience_s, sites):
            if example.instance:  # The catalog may have forgotten a pod that has just left.
                await self.names.load_directory()
            if not self.names.directory.has_left(example.service, example.instance):
                await self.warn(
                    key_at(f"unmatched {example.signal}", example.site_among(sites)),
                    f"Telemetry has matched nothing in the inventory for over {patience_s:g} s, so it"
                    f" leads to no action: {example}. `galewatch status` has more examples",
                )

    def configure(self, replaces: int, author: str, policy: bytes | None = None) -> records.Configure:
        """The record that applies a policy, which this validates. It has no patch yet."""
        return records.Configure(
            replaces,
            self.local_machine.cluster.id[:8],
            parse_accepted_policy(policy) if policy is not None else None,
            policy.decode("utf-8-sig", "replace") if policy else "",
            author=author,
        )

    async def keep_current(self) -> None:
        """The tokens are refreshed apart, so that they never wait for a gate."""
        await asyncio.gather(self._keep(self.tokens.reach), self._keep(self.names.keep_up_with))

    async def _keep(self, refresh: Callable[[Head], Awaitable[None]]) -> NoReturn:
        while True:
            try:
                await refresh(await self.log.barrier())
            except Unavailable:
                await asyncio.sleep(RETRY_S)
            else:
                self._notifier.notify()
                await next_beat(REFRESH_EVERY_S if self.configured else RETRY_S)

    async def until_ready(self) -> None:
        while not await self._notifier.wait(lambda: self.configured and self.tokens.is_loaded, SLOW_S):
            pass

    async def found(self) -> None:
        """Puts the folder's machines, policy and inventory into a new log. Members take turns to try."""
        if self.local_machine.cluster.generation:
            return  # An empty log then means that the recovered one was not copied. It must not act.
        each_s = FOUNDING_TURN_S
        with contextlib.suppress(OSError):
            each_s += (self.local_machine.folder / "inventory.json").stat().st_size / FOUNDING_BYTES_PER_S
        turn_s = each_s * self.local_machine.machine.zone
        while not await self._notifier.wait(lambda: self.names.settings, SLOW_S):
            pass
        unsent, edited_at = deque[founding.FoundingRecord](), 0
        while self.local_machine.machine.holds_log and not await self._notifier.wait(
            lambda: self.configured, turn_s
        ):
            turn_s = FOUNDING_TURN_S  # A log or a gate that falters must not cost it its turn.
            try:
                head = await self.log.barrier()
                if not unsent and edited_at != (edited_at := head.latest.edit):
                    turn_s = each_s * (1 + self.local_machine.machine.zone)
                    continue  # Another member is streaming the inventory.
                await self.gates.ask(api.REACH, head.index)
                if (await self.gates.ask(api.STATUS, None)).version == 0:
                    turn_s = each_s * ZONES
                    unsent = unsent or deque(await self._founding_records())
                    await founding.send(unsent, self.gates)
            except Unavailable:
                turn_s = FOUNDING_TURN_S if unsent else turn_s
            except Refusal as error:
                log.warning("this member did not found the cluster: %s", error)

    async def _founding_records(self) -> list[founding.FoundingRecord]:
        local_machine = self.local_machine
        policy, inventory = [
            await asyncio.to_thread((local_machine.folder / name).read_bytes)
            for name in ("policy.yaml", "inventory.json")
        ]
        last = msgspec.structs.replace(
            await asyncio.to_thread(self.configure, 0, "init", policy),
            founders=local_machine.cluster.machines,
            settings=first_settings(local_machine),
            shadow=bool(local_machine.cluster.shadow),
        )
        job = partial(founding.records_of, inventory, last)
        if len(inventory) <= fleet_jobs.THREAD_TEXT_BYTES_MAX:
            return await asyncio.to_thread(job)
        return await fleet_jobs.in_a_process(job)
