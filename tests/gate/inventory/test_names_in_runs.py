"""A gateway's names, when gates join patches in different runs and the gateway goes from one to another."""

import asyncio
import random

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.gate import api, records
from galewatch.gate.dealer.names import RecentNames
from galewatch.gate.gate import Gate
from galewatch.gateway.backend.names import Names
from galewatch.log.entries import Entry, Head, Kind, Latest
from galewatch.policy import slots
from galewatch_lab.simulation.random_patches import RandomPatches
from tests.gate.inventory.test_streamed_founding import LAST


class Teller:
    """A gate that folds the log in passes of random lengths."""

    def __init__(self, shards, rng):
        self.gate, self._rng = Gate(shards=shards), rng
        self.recent = RecentNames(self.gate, epoch=0)

    def fold_some(self, log):
        start = self.gate.clock.index
        self.recent.publish(self.gate.apply(log[start : start + self._rng.randint(1, 9)]))

    async def ask_any(self, method, wanted, timeout_s):
        told, _, whole = self.recent.after(wanted.cursor, self.gate.clock.index)
        told = replace(told, cursor=replace(told.cursor, settings=self.gate.clock.index))
        news = api.GatewayNews(replace(told, whole=whole() if whole else b""), None)
        return msgspec.msgpack.decode(msgspec.msgpack.encode(news), type=api.GatewayNews)


def catch_up(copy, teller):
    copy._gates, index = teller, teller.gate.clock.index
    asyncio.run(copy.reach(Head(index, 0, 0, Latest(edit=index)), numbers=True))
    return copy


@pytest.mark.parametrize("seed", range(6))
def test_a_copy_is_as_a_fresh_one_whichever_gates_have_told_it(seed, monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 24))
    rng, patches, log, copy = random.Random(seed), RandomPatches(seed), [], Names(None)
    tellers = [Teller(shards, rng) for shards in (0, 2, 2)]

    def append(kind, record):
        index, time, payload = len(log) + 1, len(log) // 8 * 0.04, record and records.pack_record(record)
        log.append(Entry(index, 1, index, 1, 1e9 + time, time, kind, [], [], payload))

    append(Kind.RECORD, replace(LAST, patch=records.pack_patch(patches.first())))
    for _ in range(400):
        patch = patches.mostly_moves(tellers[0].gate.world.topology)
        append(Kind.RECORD, records.Change(records.pack_patch(patch)))
        tellers[0].fold_some(log)
        if len(log) % 8 == 7:
            append(Kind.TICK, b"")
    while behind := [teller for teller in tellers[1:] if teller.gate.clock.index < len(log)]:
        (teller := min(behind, key=lambda teller: teller.gate.clock.index)).fold_some(log)
        if teller.gate.clock.index > copy.cursor.numbers:
            fresh = catch_up(Names(None), teller)
            assert catch_up(copy, teller).index.catalog == fresh.index.catalog
            assert copy.index._absent.tolist() == fresh.index._absent.tolist()
            for table in "services", "instance_ids", "owners":
                assert getattr(copy.directory, table) == getattr(fresh.directory, table)
