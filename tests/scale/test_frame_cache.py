"""The parts of a machine's cache of frames. The simulator's `caches_fail` has them together, with faults."""

import asyncio
import gc
from collections import Counter
from types import SimpleNamespace
from unittest.mock import AsyncMock

import psutil
import pytest
from msgspec.structs import replace
from zstandard import ZstdError

from galewatch.cluster.config import Machine
from galewatch.errors import Unavailable
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.opened import frames_in
from galewatch.evidence.frames.plans import FrameRange, RowPlan
from galewatch.frame_cache import client, shared_file, sources, store
from galewatch.frame_cache.api import Chunk
from galewatch.frame_cache.process import FrameCache
from tests.cluster import QUICK, Cluster, small_inventory
from tests.evidence.test_picking import plain_frame
from tests.policy.test_topology import founded
from tests.programs import eventually


@pytest.mark.parametrize("count", [5, 10, 25, 60])
def test_each_zones_caches_form_a_shallow_tree_under_its_member(count):
    machines = [Machine(f"n{n}", "localhost", 20 * n, n % 5, n < 5) for n in range(count)]
    parents = {machine: sources.parent_of(machine, machines[::-1]) for machine in machines}
    assert max(Counter(filter(None, parents.values())).values(), default=0) <= sources.CHILDREN
    for machine in machines:
        path = [machine]
        while parents[path[-1]] and len(path) < 9:
            path.append(parents[path[-1]])
        assert path[-1] == machines[machine.zone] and len(path) <= 4


def test_a_machine_that_is_not_listed_reads_the_log():
    member, unlisted = Machine("n1", "localhost", 0, 0, True), Machine("n6", "localhost", 20, 0, False)
    assert sources.parent_of(unlisted, [member]) is None


def test_the_store_lets_go_of_its_oldest_chunks_by_age_and_by_size(monkeypatch):
    chunks, frame = store.ChunkStore(), plain_frame(founded(30))
    monkeypatch.setattr(store, "BYTES_MAX", 3 * chunks.add(Chunk(30, 39, [frame]), 0).size)
    for first, now in (10, 1), (40, 2):
        chunks.add(Chunk(first, first + 9, [frame]), now)

    def held():
        return [index for index in range(5, 70, 10) if chunks.covering(index)]

    assert held() == [15, 35, 45]
    chunks.add(Chunk(50, 59, [frame]), 3)
    assert held() == [15, 45, 55]
    chunks.trim(2.5 + store.KEPT_S)
    assert held() == [55]


def test_a_shared_file_outlasts_its_maker_and_is_never_taken_for_another():
    file = shared_file.SharedFile(b"first")
    address, content = file.address, shared_file.mapped(file.address)
    del file
    gc.collect()
    others = [shared_file.SharedFile(b"other") for _ in range(20)]  # One of them has the same descriptor.
    assert content[:] == b"first" and shared_file.mapped(others[0].address)[:] == b"other"
    with pytest.raises(FileNotFoundError):
        shared_file.mapped(address)


def positions_filled(entries, planned, monkeypatch):
    """Returns the first positions of the frames that a reader gets for a plan, by way of a cache."""

    async def read_log(from_index, *_):
        return [entry for entry in entries if entry.index >= from_index]

    async def main():
        log_client, local_machine = SimpleNamespace(entries=read_log), SimpleNamespace(machine=None)
        cache = FrameCache(local_machine, log_client)
        link = SimpleNamespace(call=lambda _, index, __: cache._share(index))
        monkeypatch.setattr(client, "Link", lambda *_: link)
        monkeypatch.setattr(client, "start_cache", AsyncMock())
        first, last, rows = planned[0], planned[-1], sum(entry.count for entry in planned)
        plan = RowPlan(
            0, FrameRange(first.index, last.index, first.first, last.last + 1, rows), [], b"", [], []
        )
        async with cache._tasks:
            await client.CacheClient(local_machine, log_client).fill(plan)
        return [
            position for content in plan.frames for position in frames_in(content).table["first"].tolist()
        ]

    return asyncio.run(main())


def three_frames():
    return [plain_frame(founded(30), 10, first) for first in (1, 11, 21)]


def test_an_unreadable_frame_does_not_cost_its_neighbours(monkeypatch):
    frames = three_frames()
    frames[1] = replace(frames[1], count=9)
    assert 1 in positions_filled(frames, frames[:1], monkeypatch)
    assert 21 in positions_filled(frames, frames[2:], monkeypatch)


@pytest.mark.parametrize("error", [MemoryError(), ZstdError("Allocation error: not enough memory")], ids=repr)
def test_a_cache_that_is_short_of_memory_costs_its_readers_no_frame(error, monkeypatch):
    """A shard that lacked one would fail on a sound entry, which the gates might then set aside."""
    frames, opened, share, is_in_cache = three_frames(), Frame.opened, FrameCache._share, False

    async def share_with_little_memory(cache, index):
        nonlocal is_in_cache
        is_in_cache = True
        try:
            return await share(cache, index)
        finally:
            is_in_cache = False

    def open_unless_short(some):
        if is_in_cache and any(frame.entry.first == 11 for frame in some):
            raise error
        return opened(some)

    monkeypatch.setattr(FrameCache, "_share", share_with_little_memory)
    monkeypatch.setattr(Frame, "opened", staticmethod(open_unless_short))
    assert positions_filled(frames, frames, monkeypatch) == [1, 11, 21]


def test_nobody_waits_for_a_source_that_has_failed_until_it_has_answered_again(monkeypatch):
    monkeypatch.setattr(sources, "TRY_AGAIN_S", 0)

    async def main():
        may_answer, asked = asyncio.Event(), []

        async def ask(index):
            asked.append(index)
            if index == 1:
                raise Unavailable("it is down")
            await may_answer.wait()
            return index

        source = sources.NearSource("a cache", ask, patience_s=3600)
        for index in 1, 2, 3:
            assert await source.read(index) is None
            await asyncio.sleep(0)
        may_answer.set()
        await source._trial
        assert await source.read(4) == 4 and asked == [1, 2, 4]

    asyncio.run(main())


def test_3373_a_machine_with_only_workers_has_its_cache_before_the_first_event(tmp_path):
    cluster = Cluster(tmp_path / "cluster", nodes=6)
    asyncio.run(cluster.init(small_inventory(), None, QUICK))
    try:
        asyncio.run(cluster.start_all())
        supervisor = psutil.Process(cluster.pid("n6"))
        eventually(lambda: any("cache" in child.cmdline() for child in supervisor.children()), "a cache")
    finally:
        for name in cluster.running:
            cluster.kill(name)
