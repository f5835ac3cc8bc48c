"""A feeder and its workers get through openings that are slow, or many."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.gate import api as gate_api
from galewatch.gate import records
from galewatch.gate.view.feed import EDITS_QUEUED_S, FEEDER
from galewatch.replica import api
from galewatch.replica.server import feeder, streams
from galewatch.replica.server.loading import load
from galewatch.wire import parcels
from tests.scale.test_feeder import Scene
from tests.scale.test_shares import Zone


def test_3461_a_worker_keeps_its_share_while_it_waits_for_the_gates_evidence(monkeypatch):
    monkeypatch.setattr("galewatch.replica.server.feeding.shares.QUEUED_BYTES_MAX", 20_000)
    scene = Scene()
    (member,) = scene.members

    async def ask_slowly(*_):
        for _ in range(60):
            scene.chatter()
            await member.call(gate_api.REACH, len(scene.rig.entries))
        raise EOFError

    async def script():
        stream = streams.Subscriber([member], api.Subscription("a", len(scene.rig.entries)), scene.fill)
        with pytest.raises(EOFError):
            await load(None, stream, SimpleNamespace(ask=ask_slowly))
        assert stream._ahead_bytes > 20_000
        assert [share.worker for share in member.feeder._shares] == ["a"]

    scene.play(script)


def test_a_feeder_makes_two_openings_at_a_time_and_bids_the_other_workers_wait(monkeypatch):
    monkeypatch.setattr(feeder, "OPENING_GAP_S", 0)
    monkeypatch.setattr(feeder, "NEXT_BUNDLE_S", 3600)
    monkeypatch.setattr(gate_api, "WAIT_S", 0.05)
    scene = Scene()
    (member,) = scene.members

    async def subscribe(worker, **options):
        return await member.call(api.SUBSCRIBE, api.Subscription(worker, len(scene.rig.entries), **options))

    async def script():
        await scene.subscribe("n1")
        first, second, third = [await subscribe(worker) for worker in ("a", "b", "n2")]
        assert first and second and third == ""
        assert await subscribe("n3", with_opening=False)
        await parcels.fetch(lambda wanted: member.call(parcels.PIECE, wanted), first)
        assert await subscribe("n2")

    scene.play(script)


@pytest.mark.parametrize(("answer", "calls"), [("", 5), (None, 1)])
def test_a_worker_waits_longer_for_a_feeder_that_is_busy_than_for_one_that_is_behind(
    answer, calls, monkeypatch
):
    clock = SimpleNamespace(now=0)
    monkeypatch.setattr(streams, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(streams, "LOADING_S_MAX", 5 * streams.STARTING_S_MAX)

    async def call(*_):
        clock.now += streams.STARTING_S_MAX
        return answer

    with pytest.raises(streams.Unavailable):
        asyncio.run(streams.Subscriber([SimpleNamespace(call=call)], api.Subscription("a", 0), None).open())
    assert clock.now == calls * streams.STARTING_S_MAX


@pytest.mark.parametrize("end", ["it is no longer read", "an entry is set aside"])
def test_a_feeders_feed_outlasts_its_session(end):
    zone = Zone()
    feeders, workers = (zone.feeds.open("n1", "s", True, reader) for reader in (FEEDER, ""))
    zone.record(records.Join("n1", "next"))
    assert workers.closed and not feeders.closed
    if end == "an entry is set aside":
        zone.feeds.set_aside_index = len(zone.entries) + 1
    zone.wait(EDITS_QUEUED_S + 1 if end == "it is no longer read" else 1)
    assert feeders.closed
