"""Who goes first when evidence comes faster than the gates fold it."""

import asyncio
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from aiohttp import web

from galewatch.errors import Unavailable
from galewatch.evidence.frames.frame import Detail, Rows
from galewatch.gate.api import STATUS, GateStatus
from galewatch.gateway.backend.unmatched import Unmatched
from galewatch.gateway.intake.admission import (
    HELD_BYTES_EACH,
    HELD_BYTES_MAX,
    HELD_BYTES_RESERVED,
    RESERVE_PER_S,
)
from galewatch.gateway.intake.intake import Intake
from galewatch.gateway.intake.shares import SenderShares
from galewatch.gateway.intake.window import BURST_MIN
from galewatch.log.entries import Appended, BatchStored, FrameBatch, Head
from galewatch.log.ledger.basis import Basis
from galewatch.policy.parse import default_policy_text, parse_policy

FLOOD, MODEST = 1, 2


def reserved(shares, second, demands):
    """How many events each sender got from the reserve, sending in a hundred even turns."""
    got = dict.fromkeys(demands, 0)
    for turn in range(100):
        for sender, events in demands.items():
            got[sender] += events // 100 * shares.take(sender, events // 100, second + turn / 100)
    return got


def test_a_flood_gets_none_of_the_reserve_and_senders_of_all_modest_sizes_get_all_they_ask():
    shares, modest = SenderShares(RESERVE_PER_S), {MODEST: 12_000} | dict.fromkeys(range(10, 210), 100)
    reserved(shares, 1, {FLOOD: 1_000_000} | modest)
    assert reserved(shares, 2, {FLOOD: 1_000_000} | modest) == {FLOOD: 0} | modest


def test_a_flood_under_ever_new_names_gets_no_more_than_the_reserve():
    shares = SenderShares(RESERVE_PER_S)
    assert sum(1000 * shares.take(name, 1000, 1.5) for name in range(1000)) == RESERVE_PER_S


def test_a_sender_that_has_calmed_down_is_modest_again():
    shares = SenderShares(RESERVE_PER_S)
    reserved(shares, 1, {FLOOD: 1_000_000})
    assert not shares.is_small(FLOOD, 2.5)
    assert shares.is_small(FLOOD, 3.5)


def test_a_flood_that_is_turned_away_does_not_become_modest():
    shares = SenderShares(RESERVE_PER_S)
    reserved(shares, 1, {FLOOD: 1_000_000})
    for second in 2, 3, 4:
        assert not shares.is_small(FLOOD, second)
        shares.note_unread(FLOOD)


def test_a_new_flood_leaves_what_the_modest_were_taking():
    shares = SenderShares(RESERVE_PER_S)
    reserved(shares, 1, {MODEST: 12_000})
    for _ in range(100):
        shares.take(FLOOD, 1000, 2)
    assert reserved(shares, 2, {MODEST: 12_000}) == {MODEST: 12_000}


def test_senders_that_grow_at_once_leave_room_for_the_smallest():
    shares = SenderShares(RESERVE_PER_S)
    for flood in FLOOD, FLOOD + 10:
        for _ in range(100):
            shares.take(flood, 1000, 1)
    assert reserved(shares, 1, {MODEST: 3000}) == {MODEST: 3000}


class StuckGates:
    """A backend whose log takes anything, and whose gates fold nothing until they are let go."""

    configured = False
    local_machine = SimpleNamespace(number=0, machine=SimpleNamespace(holds_log=True, zone=0))

    def __init__(self):
        self.unmatched, self.basis = Unmatched(), Basis(0, 0, 0)
        self.names = SimpleNamespace(index=SimpleNamespace(catalog=None))
        self.settings = SimpleNamespace(policy=parse_policy(default_policy_text()))
        self.let_go = asyncio.Event()
        self.log = SimpleNamespace(append=self._append, book=self._book, status=lambda: asyncio.sleep(0))
        self.log.barrier = self._barrier
        self.gates = SimpleNamespace(beside_gates=self._links)

    def _links(self, port):
        return [
            SimpleNamespace(machine=SimpleNamespace(zone=zone), call=partial(self._call, zone))
            for zone in range(5)
        ]

    async def _append(self, kind, payload, batches, resend, basis, is_modest, is_hurried):
        return Appended(1, [BatchStored(1, batch.count) for batch in batches])

    async def _barrier(self):
        return Head(1, 1)

    async def _book(self, work_s, key=None):
        return 0

    async def _call(self, zone, method, index, timeout_s):
        await self.let_go.wait()
        return GateStatus() if method is STATUS else 1.0


def store(intake, sender, count, named=None, size=0, turn=None):
    """With the signal that they are `named` by, if they carry their names."""
    details = [Detail(row, key=(named, None, "h1", None)) for row in range(count if named else 0)]
    rows = Rows(np.broadcast_to(1, count), *[np.broadcast_to(0.0, count)] * 2, details, 1)
    return asyncio.create_task(intake.store_rows(sender, rows, FrameBatch(count), size or count, turn=turn))


@pytest.fixture
def one_period(monkeypatch):
    monkeypatch.setattr("galewatch.gateway.intake.shares.PERIOD_S", 1e12)


def test_a_modest_sender_passes_a_flood_that_waits_for_the_gates(one_period):
    async def scene():
        backend = StuckGates()
        intake = Intake(backend)
        running = asyncio.create_task(intake.run())
        await store(intake, FLOOD, BURST_MIN)
        waiting = store(intake, FLOOD, 10)
        await store(intake, MODEST, 10)
        assert not waiting.done()
        backend.let_go.set()
        await waiting
        running.cancel()

    asyncio.run(asyncio.wait_for(scene(), 60))


def test_a_flood_cannot_take_the_room_that_a_modest_sender_needs(one_period):
    async def scene():
        intake = Intake(StuckGates())
        store(intake, FLOOD, RESERVE_PER_S + 1)
        await asyncio.sleep(0)
        with intake.room_for(FLOOD, HELD_BYTES_MAX - HELD_BYTES_EACH):
            with pytest.raises(Unavailable, match="overloaded"), intake.room_for(FLOOD, 1):
                pass
            with intake.room_for(MODEST, 1 << 20), pytest.raises(Unavailable):
                intake.check_room(MODEST, HELD_BYTES_RESERVED)

    asyncio.run(scene())


def test_facts_wait_for_the_gates_by_what_they_cost(one_period):
    async def scene():
        backend = StuckGates()
        intake = Intake(backend)
        running = asyncio.create_task(intake.run())
        for _ in range(2):
            await store(intake, FLOOD, 5000, "hw_errors")
        await store(intake, FLOOD, 2900, "burn_in")
        waiting = store(intake, FLOOD, 10)
        await store(intake, MODEST, 10, "burn_in")
        assert not waiting.done()
        backend.let_go.set()
        await waiting
        running.cancel()

    asyncio.run(asyncio.wait_for(scene(), 60))


def test_a_large_body_may_hold_only_so_many_facts(one_period):
    async def scene():
        (backend := StuckGates()).let_go.set()
        intake = Intake(backend)
        running = asyncio.create_task(intake.run())
        with pytest.raises(web.HTTPRequestEntityTooLarge):
            await store(intake, FLOOD, 50_001, "burn_in", size=(4 << 20) + 1)
        assert (await store(intake, FLOOD, 50_001, "burn_in", size=4 << 20)).count == 50_001
        running.cancel()

    asyncio.run(asyncio.wait_for(scene(), 60))


def test_bulky_requests_that_the_leader_holds_back_keep_nobody_else_waiting(one_period):
    async def scene():
        backend, appended = StuckGates(), []

        async def append(kind, payload, batches, resend, basis, is_modest, is_hurried):
            appended.extend(batch.seq for batch in batches if batch.producer == "bulky")
            if any(batch.count == 2 for batch in batches):
                await backend.let_go.wait()
            return Appended(1, [BatchStored(1, batch.count) for batch in batches])

        def send(sender, batch, text):
            columns = np.ones(batch.count, np.int64), np.zeros(batch.count), np.zeros(batch.count)
            rows = Rows(*columns, [Detail(0, text)], 1)
            return asyncio.create_task(intake.store_rows(sender, rows, batch, len(text)))

        backend.log.append, intake = append, Intake(backend)
        running = asyncio.create_task(intake.run())
        held = [send(FLOOD, FrameBatch(2, "bulky", seq), "x" * (3 << 20)) for seq in range(1, 9)]
        held.append(send(FLOOD + 10, FrameBatch(1, "bulky", 9), "short"))
        await asyncio.wait_for(send(MODEST, FrameBatch(1, "modest", 1), "short"), 10)
        assert not any(one.done() for one in held)
        backend.let_go.set()
        await asyncio.gather(*held)
        assert appended == list(range(1, 10))
        running.cancel()

    asyncio.run(asyncio.wait_for(scene(), 60))


def test_the_leader_is_told_which_frames_are_of_modest_senders(one_period):
    async def scene():
        backend, flags = StuckGates(), []

        async def append(kind, payload, batches, resend, basis, is_modest, is_hurried):
            flags.append(is_modest)
            return Appended(1, [BatchStored(1, batch.count) for batch in batches])

        backend.log.append, intake = append, Intake(backend)
        running = asyncio.create_task(intake.run())
        await store(intake, MODEST, 10_000)
        await store(intake, FLOOD, RESERVE_PER_S + 1)
        bulky = Rows(np.ones(1, np.int64), np.zeros(1), np.zeros(1), [Detail(0, "x" * (1 << 20))], 1)
        await intake.store_rows(FLOOD + 10, bulky, FrameBatch(1), 1 << 20)
        assert flags == [True, False, False]
        running.cancel()

    asyncio.run(asyncio.wait_for(scene(), 60))
