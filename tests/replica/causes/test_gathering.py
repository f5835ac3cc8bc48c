"""In a large zone a worker asks one process for its witnesses, which asks each worker only for its own."""

import asyncio
import random
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from galewatch.cluster.config import Machine
from galewatch.errors import Unavailable
from galewatch.native.witnesses import TOLD
from galewatch.replica import api
from galewatch.replica.repair.exchange import Offer, SummariesWanted
from galewatch.replica.server import gathering
from galewatch.replica.server.gathering import Gatherer, slots_in
from galewatch.replica.server.peers import PeerWorkers
from tests.replica.causes.test_causes import USERS, worker
from tests.replica.causes.test_hearing_witnesses import Peer, implicated, shop  # noqa: F401

WORKERS, SLOTS = 45, 3000


@pytest.fixture(autouse=True)
def without_gaps(monkeypatch):
    monkeypatch.setattr(gathering, "GAP_S", 0)


class Zone:
    """Workers that say of each slot who they are, and when they were asked."""

    def __init__(self, rng):
        self.readers = np.array([rng.randrange(WORKERS) for _ in range(SLOTS)])
        self.dead, self.time, self.calls, self.slots_asked = set(), 0, Counter(), 0
        self.links = [SimpleNamespace(start=self._start_of(number)) for number in range(WORKERS)]

    def _start_of(self, number):
        async def start(method, request, _timeout_s):
            if number in self.dead:
                raise Unavailable("refused")
            if method is api.READ_SLOTS:
                return np.flatnonzero(self.readers == number).astype("<u4").tobytes()
            self.calls[number] += 1
            self.slots_asked += len(slots := slots_in(request))
            told = np.zeros(len(slots := slots[self.readers[slots] == number]), TOLD)
            told["at"], told["fired_ts"] = self.time, slots * WORKERS + number
            return Offer(100 + number, 0, request.signal, slots.tobytes(), told.tobytes())

        return start

    async def gather(self, gatherer, wanted):
        """Returns the slots that each request was told of, having checked what was said of them."""
        self.time, self.calls, self.slots_asked = self.time + 1, Counter(), 0
        requests = [SummariesWanted("errors", np.array(slots, "<i8").tobytes()) for slots in wanted]
        heard = []
        for (offer,) in await asyncio.gather(*map(gatherer.gather, requests)):
            slots, told = slots_in(offer), np.frombuffer(offer.told, TOLD)
            assert told["fired_ts"].tolist() == (slots * WORKERS + self.readers[slots]).tolist()
            assert set(told["at"].tolist()) <= {self.time}
            assert offer.prefix == 100 + min(self.calls)
            heard.append(slots.tolist())
        return heard


@pytest.mark.parametrize("seed", range(10))
def test_each_request_hears_of_its_slots_from_their_readers_as_groups_move_and_workers_die(seed):
    rng = random.Random(seed)

    async def run():
        async with asyncio.TaskGroup() as tasks:
            gatherer = Gatherer("errors", (zone := Zone(rng)).links, tasks)
            for _ in range(8):
                wanted = [rng.sample(range(SLOTS), rng.randrange(200)) for _ in range(WORKERS)]
                zone.readers[zone.readers == rng.randrange(WORKERS)] = rng.randrange(WORKERS)
                zone.dead = set(rng.sample(range(WORKERS), rng.randrange(3)))
                for slots, heard in zip(wanted, await zone.gather(gatherer, wanted), strict=True):
                    assert set(heard) <= set(slots)
                alive = [[slot for slot in slots if zone.readers[slot] not in zone.dead] for slots in wanted]
                assert await zone.gather(gatherer, wanted) == alive

    asyncio.run(run())


def test_a_worker_gets_one_call_for_all_requests_and_only_its_own_slots():
    rng = random.Random(1)

    async def run():
        async with asyncio.TaskGroup() as tasks:
            gatherer = Gatherer("errors", (zone := Zone(rng)).links, tasks)
            await zone.gather(gatherer, [[0]])
            wanted = [rng.sample(range(SLOTS), 50) for _ in range(WORKERS)]
            assert await zone.gather(gatherer, wanted) == wanted
            assert set(zone.calls.values()) == {1}
            assert zone.slots_asked == len(set().union(*wanted))

    asyncio.run(run())


class Mate(Peer):
    async def call(self, method, *arguments):
        return b"" if method is api.READ_SLOTS else await super().call(method, *arguments)


@pytest.mark.parametrize("member_is_up", [True, False])
def test_a_worker_of_a_large_zone_asks_only_a_member(shop, member_is_up):  # noqa: F811
    ours, rest = worker(shop, "shop"), worker(shop, "rest")
    shop.deploy("user0")
    shop.run(4, failing=["db", *USERS])

    async def refuse(*_):
        raise Unavailable("refused")

    async def run():
        async with asyncio.TaskGroup() as tasks:
            gatherer = Gatherer("error_rate", [Mate(None), Mate(ours), Mate(rest)], tasks)

            def member(zone, is_up):
                def start(_method, wanted, _timeout_s):
                    return gatherer.gather(wanted) if is_up else asyncio.ensure_future(refuse())

                return SimpleNamespace(machine=Machine(f"n{zone}", "", 0, zone, True), start=start)

            members = [member(0, member_is_up), member(1, False), member(2, not member_is_up)]
            here = SimpleNamespace(machine=Machine("me", "", 0, 0, False), number=0)
            peers = PeerWorkers(here, None, SimpleNamespace(beside_gates=lambda _: members))
            mates = (
                (Machine(f"p{zone}", "", 0, zone, False), n) for zone in range(5) for n in range(WORKERS)
            )
            peers._links = dict.fromkeys(mates)  # A call to any of these would fail the test.
            for _ in range(3):
                await peers.fetch_wanted(ours)

    asyncio.run(run())
    assert implicated(ours) == [["the dependency db"]]
