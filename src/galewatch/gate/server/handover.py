"""How a gate takes over a log that was folded under an earlier release's rules, which it does not have.

1. It states in the log that it is waiting. Three such statements are a *fence*: nothing more is confirmed.
2. It rebuilds the state at the last confirmed entry, in today's layout, and writes that as a snapshot.
3. It loads the snapshot, and offers it.
4. When three offers match, it shuts 0.5.0 out of its folder, and says so. Three of those are a seal.

Until three offers match nothing has changed, and the earlier release can go on. 0.5.0 cannot read these
statements, so step 4 leaves it no majority before they take effect. No earlier gate has to be running.

A gate that fails at one of these steps would hold the fence for nothing. Where the earlier release shares the
log, it *stands aside*: it takes its statement back, and rehearses step 2 until that works.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Callable

from galewatch.capture import whole
from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import Malformed, Unavailable
from galewatch.gate import api, records
from galewatch.gate.gate import Gate
from galewatch.gate.history import cadence, snapshot
from galewatch.gate.history.files import Files
from galewatch.gate.history.repair import Repair
from galewatch.gate.history.rows import History
from galewatch.gate.server.follower import attest
from galewatch.gate.server.half_upgraded import HalfUpgraded
from galewatch.log import passes
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry
from galewatch.log.ledger.attestations import RULES_OF_0_5_0, VOTES_TO_SEAL, Attested, Seal, Waiting
from galewatch.wire.fanout import Fanout
from galewatch_compat.from_0_5 import convert as released
from galewatch_compat.from_0_5.memory import carry_tokens
from galewatch_compat.from_0_5.recall import recall
from galewatch_compat.from_0_6.forces import recall_forces
from galewatch_compat.from_0_6.pooled_debts import recall_debtors
from galewatch_compat.from_0_6.pooled_facts import recall_senders
from galewatch_compat.from_0_8.authors import recall_authors
from galewatch_compat.from_0_8.receipts import leave_receipts
from galewatch_compat.from_0_8.rollbacks import recall_rollbacks
from galewatch_compat.old_folder import shut_out_earlier_releases
from galewatch_compat.reopen import MarkedRows, Reopening

log = logging.getLogger(__name__)

POLL_S = 0.1
AGAIN_AFTER_S = 15.0
"""A snapshot is made anew after this long: members that could not all fetch the same seal may differ."""
REASON_CHARACTERS_MAX = 300
REHEARSE_EVERY_S_MAX = 600.0
TRIES_IN_A_FENCE = 5
"""At a conversion whose input is unavailable. They outlast an election."""


class HandOver:
    def __init__(
        self,
        local_machine: LocalMachine,
        client: LogClient,
        files: Files,
        repair: Repair,
        set_back: Callable[[str], None],
    ) -> None:
        """`set_back` is told why this gate does not answer yet."""
        self._local_machine, self._log, self._files, self._repair = local_machine, client, files, repair
        self._name, self._set_back = local_machine.machine.name, set_back
        self._own: Seal | None = None
        self._loaded: Seal | None = None
        self._unloadable: set[Seal] = set()
        self._has_failed = False
        """At a step, since its last rehearsal that worked."""
        self._rehearse_every_s = AGAIN_AFTER_S
        self._half_upgraded = HalfUpgraded(client, self._upgraded)

    async def is_due(self, attested: Attested) -> bool:
        if attested.confirmed:
            return attested.rules < records.RULES
        return await released.began_under(self._log, attested)

    async def withdraw(self, attested: Attested, rules: int = records.RULES) -> None:
        """Leaves the fence, as a member must that has gone back from a later release."""
        if self._name in attested.waiting:
            await attest(self._log, Waiting(self._name, attested.epoch, rules))

    async def take_part(self, since: Attested) -> None:
        """Returns once the log has been taken over, or there is a reason to begin again."""
        if self._must_stand_aside(since):
            await self._stand_aside(since)
            return
        self._own, attested = None, since
        self._unloadable.clear()
        self._set_back("it waits for a hand-over, which needs three upgraded members")
        converting: asyncio.Task[None] | None = None
        try:
            while attested.confirmed == since.confirmed and attested.epoch == since.epoch:
                if self._must_stand_aside(attested):
                    return
                if converting is None and attested.is_fenced:
                    converting = asyncio.create_task(self._keep_converting(attested))
                ours = await self._statement(attested)
                if attested.waiting.get(self._name) != ours:
                    with contextlib.suppress(Unavailable):
                        await attest(self._log, ours)
                await self._half_upgraded.look(attested, time.monotonic())
                attested = await self._next_look()
        finally:
            if converting:
                converting.cancel()

    def _must_stand_aside(self, attested: Attested) -> bool:
        """Only the release before this one shares the log, so no other is there to make way for."""
        return self._has_failed and attested.rules == records.RULES - 1

    async def _stand_aside(self, since: Attested) -> None:
        attested, rehearsing = since, asyncio.create_task(self._rehearse())
        try:
            while self._has_failed and attested.epoch == since.epoch:
                with contextlib.suppress(Unavailable):
                    await self.withdraw(attested, attested.rules)
                await self._half_upgraded.look(attested, time.monotonic())
                attested = await self._next_look()
        finally:
            rehearsing.cancel()

    async def _rehearse(self) -> None:
        """It may pass while a later step still fails. Each fence pauses decisions, so they get rarer."""
        while True:
            await asyncio.sleep(self._rehearse_every_s)
            with contextlib.suppress(Unavailable):
                if await self._convert(await self._next_look()):
                    self._has_failed = False
                    self._rehearse_every_s = min(2 * self._rehearse_every_s, REHEARSE_EVERY_S_MAX)
                    return

    async def _upgraded(self) -> list[str]:
        with contextlib.closing(Fanout(self._local_machine, Port.GATE)) as gates:
            return list(await gates.ask(await self._log.members(), api.STANCE, None))

    async def _next_look(self) -> Attested:
        """It waits out an election, which would otherwise cost every member its conversion."""
        while True:
            await asyncio.sleep(POLL_S)
            with contextlib.suppress(Unavailable):
                return await self._log.attested((await self._log.barrier()).index)

    async def _statement(self, attested: Attested) -> Waiting:
        offer, seal = await self._choice(attested), None
        if offer and [one.offer for one in attested.waiting.values()].count(offer) >= VOTES_TO_SEAL:
            try:
                await asyncio.to_thread(shut_out_earlier_releases, self._local_machine.data)
                seal = offer
            except OSError as error:
                self._has_failed = True
                self._set_back(f"it cannot mark its data folder as upgraded: {error}")
        return Waiting(self._name, attested.epoch, records.RULES, seal, offer)

    async def _choice(self, attested: Attested) -> Seal | None:
        """Its own snapshot. But 0.4.0's state comes from each member's own checkpoint, so no two conversions
        need match. There the first that a member offers serves all."""
        offered = [] if attested.confirmed else [one.offer for one in attested.waiting.values()]
        for seal in filter(None, [*offered, self._own]):
            with contextlib.suppress(Unavailable):  # Its only holder may have died since it offered it.
                if seal == self._loaded or await self._load(seal):
                    self._loaded = seal
                    return seal
        return None

    async def _load(self, seal: Seal) -> bool:
        """Whether this member holds the snapshot and its history, and can start from it."""
        if seal in self._unloadable:
            return False
        sealed = await self._repair.sealed(seal.snapshot)
        try:
            history, gate = await asyncio.to_thread(load, sealed)
        except Exception as error:
            self._unloadable.add(seal)
            self._fail(f"it cannot load {seal.snapshot}", error)
            return False
        is_the_seals = (gate.clock.index, gate.digest) == (seal.index, seal.digest)
        return (
            is_the_seals
            and await self._repair.fetch_all(history.chunk_names)
            and self._repair.holds(seal.snapshot)
        )

    async def _keep_converting(self, attested: Attested) -> None:
        misses = 0
        while True:
            try:
                self._own = await self._convert(attested) or self._own
            except Unavailable:
                misses += 1
                self._has_failed |= misses >= TRIES_IN_A_FENCE
                await asyncio.sleep(10 * POLL_S)
                continue
            if self._own and not attested.confirmed:
                return
            await asyncio.sleep(AGAIN_AFTER_S)

    async def _convert(self, attested: Attested) -> Seal | None:
        try:
            reopening = await self._reopen(attested)
            await self._recall_what_0_8_0_forgot(attested, reopening)
            seal = await asyncio.to_thread(self._write, reopening)
        except Unavailable as error:
            self._set_back(f"it cannot convert the earlier release's state yet: {error}")
            raise
        except Exception as error:
            self._fail("it cannot convert the earlier release's state, which is unchanged", error)
            return None
        log.info("converted the earlier release's state at position %d", seal.position)
        return seal

    def _fail(self, what: str, error: Exception) -> None:
        self._has_failed = True
        log.error(what, exc_info=error)
        self._set_back(f"{what}: {type(error).__name__}: {error}"[:REASON_CHARACTERS_MAX])

    def _write(self, reopening: Reopening) -> Seal:
        gate = reopening.finish()
        index, size = gate.clock.index, gate.world.catalog.size
        name = snapshot.write(self._files, index, size, reopening.history, gate.capture().sections)
        period = cadence.period_at(gate.clock.steady)
        return Seal(period, gate.clock.index, gate.clock.position, gate.digest, name, records.RULES, True)

    async def _reopen(self, attested: Attested) -> Reopening:
        if attested.rules == RULES_OF_0_5_0:  # Its marks carry no rows, so it takes that release's own fold.
            content = await released.convert(
                self._local_machine, self._log, self._files, self._repair, attested
            )
            history, converted = snapshot.parse(content)
            await carry_tokens(self._log, converted)
            reopening = await asyncio.to_thread(Reopening, history, converted, [], attested.digest)
            recollection = reopening.recollection(is_of_0_4_0=not attested.confirmed)
            await recall(self._log, recollection, reopening.clock.position, attested.set_aside)
            await self._recall_debts_and_forces(reopening)
            return reopening
        for seal in reversed(attested.seals):
            try:
                return await self._from_marks(attested, seal)
            except (Unavailable, Malformed) as error:
                if seal.hands_over:
                    raise
                log.warning("passing over the seal at position %d: %s", seal.position, error)
        return await self._from_marks(attested, None)

    async def _from_marks(self, attested: Attested, seal: Seal | None) -> Reopening:
        history, sealed, marked, start = History(), None, MarkedRows(), seal.index if seal else 0
        if seal:
            stored = await self._repair.sealed(seal.snapshot)
            history, sealed = await asyncio.to_thread(lambda: (stored.history(), whole(stored)))
        async for entries in self._entries(start, attested.index):
            marked.read(entries)
        steps = marked.between(seal.digest if seal else "", attested.digest)
        reopening = await asyncio.to_thread(
            Reopening, history, sealed, steps, attested.digest, attested.taken_over_at
        )
        async for entries in self._entries(start, attested.confirmed):
            await asyncio.to_thread(reopening.refold, entries, attested)
        if reopening.ignored_labels:
            await recall_senders(self._log, reopening.observations)
            await self._recall_debts_and_forces(reopening)
        if reopening.is_of_0_8_0:
            actions, policy = reopening.history.actions, reopening.observations.world.policy
            await recall_authors(actions, self._repair.content, reopening.targets, reopening.controls, policy)
        return reopening

    async def _recall_what_0_8_0_forgot(self, attested: Attested, reopening: Reopening) -> None:
        actions, policy = reopening.history.actions, reopening.observations.world.policy
        await leave_receipts(self._log, attested, reopening.memory)
        await recall_rollbacks(actions, self._repair.content, reopening.targets, policy, reopening.clock.time)

    async def _recall_debts_and_forces(self, reopening: Reopening) -> None:
        observations, actions = reopening.observations, reopening.history.actions
        await recall_debtors(self._log, observations)
        await recall_forces(self._log, actions, self._repair.content, reopening.targets, observations.world)

    async def _entries(self, after: int, last: int) -> AsyncIterator[list[Entry]]:
        while after < last:
            entries = await self._log.entries(after + 1, passes.READ_WAIT_S, passes.READ_BYTES_MAX)
            yield entries[: last - after]
            after += len(entries)


def load(sealed: snapshot.Sealed) -> tuple[History, Gate]:
    """Of a snapshot in today's layout. It blocks."""
    return sealed.history(), Gate(sealed)
