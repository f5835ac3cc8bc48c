"""Real feeders and real subscribers, over a gate and a log that the test drives."""

import asyncio
import random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest

from galewatch.errors import Unavailable
from galewatch.evidence.frames.opened import OpenedRun
from galewatch.evidence.frames.resolver import resolved
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import api as gate_api
from galewatch.gate import records
from galewatch.gate.dealer import opening
from galewatch.policy.world import Need
from galewatch.replica import api
from galewatch.replica.server import feeder, streams
from galewatch.replica.server.feeder import Feeder
from galewatch.replica.server.source import SourcePass
from galewatch.wire import parcels
from tests.scale.test_shares import HOSTS, Zone


class Member:
    """A feeder's server and a link to it. To the feeder, it is also its gate."""

    def __init__(self, scene, name):
        self.handlers, self.down, self.gate_down, self.pulls = {}, False, False, 0
        self._scene, self._parcels = scene, parcels.Parcels()
        self.feeder = Feeder(self, scene)
        self.feeder.session = gate_api.Session(name, "s")

    def on(self, method, handler):
        self.handlers[method] = handler

    async def call(self, method, request, timeout_s=None):
        if self.down:
            raise Unavailable("down")
        self.pulls += method is api.PULL_SHARE
        return method.reply.decode(msgspec.msgpack.encode(await self.handlers[method](request)))

    async def ask(self, method, request, timeout_s=None):
        rig = self._scene.rig
        if self.gate_down:
            raise Unavailable("the gate is down")
        if method is gate_api.OPEN_FEED:
            self._feed = rig.feeds.open(request.worker, "s", True, request.reader)
            first = self._feed.take()
            self._scene.before_the_world_is_taken()
            ticket = self._parcels.offer(opening.start(opening.world_pieces(rig.gate.world), first))
            return gate_api.Parcel(ticket, len(rig.entries), rig.head)
        if method is parcels.PIECE:
            return await self._parcels.piece(request)
        await asyncio.sleep(0)
        return self._feed.take() if method is gate_api.PULL_FEED else None


class Scene:
    def __init__(self, seed=0, members=1):
        self.rig, self.random = Zone(), random.Random(seed)
        self.members = [Member(self, f"n{number + 1}") for number in range(members)]

    def before_the_world_is_taken(self):
        """A dealer may be ahead of its history."""
        self.rig.patch(hosts=[{"id": "passing", "rack": "r0"}])
        self.rig.patch(remove={"hosts": ["passing"]})

    def play(self, script):
        async def main():
            async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
                running = [tasks.create_task(member.feeder.run(member)) for member in self.members]
                await asyncio.sleep(0)
                await script()
                for task in running:
                    task.cancel()

        asyncio.run(main())

    async def entries(self, first, *_):
        await asyncio.sleep(0)
        return self.rig.entries[first - 1 :][: self.random.randint(1, 9)]

    async def fill(self, plan):
        """Gives a plan its frames in chunks that overlap, and that reach beyond it."""
        index = plan.range.first_index if plan.range else 0
        while plan.range and index <= plan.range.last_index:
            first, index = max(1, index - self.random.randint(0, 3)), index + self.random.randint(1, 9)
            plan.frames.append(OpenedRun.read(self.rig.entries[first - 1 : index - 1]).content)
            await asyncio.sleep(0)

    async def subscribe(self, worker):
        subscriber = streams.Subscriber(
            self.members, api.Subscription(worker, len(self.rig.entries)), self.fill
        )
        subscriber.reached = (await subscriber.open())[2].update.index
        assert subscriber.reached == len(self.rig.entries)
        return subscriber

    async def catch_up(self, subscriber):
        """Its deliveries."""
        taken = []
        while subscriber.reached < len(self.rig.entries):
            if delivery := await subscriber.next():
                subscriber.reached = delivery.update.index
                assert all(run.positions[-1] <= delivery.update.position for run in delivery.runs)
                taken.append(delivery)
        return taken

    def chatter(self):
        for number in self.random.choices(range(40), k=self.random.randint(0, 6)):
            self.rig.send("error_rate", 0.1 * number, 1e300, np.pi, service=f"s{number}", host=f"h{number}")
            self.rig.send("deploy", None, service=f"s{number}", text=f"v{self.rig.head}")
            self.rig.wait(0.01)

    def rows_for(self, worker, after):
        world = self.rig.gate.world
        whole = resolved(Samples.read(self.rig.entries[after:]), world)
        return rows([whole.select(world.series_read_by(self.rig.groups(worker))[whole.series])])


def rows(runs):
    return [
        repr((*row, run.versions.get(row[0])))
        for run in runs
        for row in zip(*(column.tolist() for column in run.columns), strict=True)
    ]


def rows_in(deliveries):
    return rows(run for delivery in deliveries for run in delivery.runs)


@pytest.mark.parametrize("seed", range(8))
def test_each_worker_gets_exactly_its_events_up_to_each_update_whenever_it_joins(seed, monkeypatch):
    monkeypatch.setattr("galewatch.evidence.frames.samples.PACKED_ROWS_MIN", [0, 1000][seed % 2])
    monkeypatch.setattr("galewatch.replica.server.feeding.shares.CONSUMERS_MAX", [1, 64][seed // 2 % 2])
    monkeypatch.setattr(parcels, "PIECE_BYTES", [500, 10**6][seed // 4])
    monkeypatch.setattr(parcels, "BUNDLE_BYTES", [700, 10**6][seed // 4])
    monkeypatch.setattr("galewatch.log.passes.THREAD_EVENTS_MIN", [0, 10**6, 0][seed % 3])
    scene = Scene(seed)

    async def script():
        workers, compared = {}, 0
        for _ in range(60):
            name = scene.random.choice("ab")
            if name not in workers or scene.random.random() < 0.1:
                workers[name] = await scene.subscribe(name)
            scene.chatter()
            wanted = scene.rows_for(name, workers[name].reached)
            assert rows_in(await scene.catch_up(workers[name])) == wanted
            compared += len(wanted)
        assert compared > 300

    scene.play(script)


def test_each_worker_hears_its_own_groups_questions_whether_they_came_before_it_or_after():
    scene = Scene()
    rig, needs = scene.rig, [Need("drain_host", host) for host in HOSTS]

    async def script():
        early = await scene.subscribe("a")
        rig.fail(*HOSTS)
        rig.wait(0.1)
        late = streams.Subscriber(scene.members, api.Subscription("b", len(rig.entries)), scene.fill)
        for name, deliveries in ("a", await scene.catch_up(early)), ("b", (await late.open())[2:]):
            asked = {question.need for one in deliveries for question in one.update.questions}
            own = {
                need
                for need in {*needs, *asked}
                if set(rig.gate.world.deciders(need)) & set(rig.groups(name))
            }
            assert asked == own and own.intersection(needs)

    scene.play(script)


@pytest.mark.parametrize(("limit", "value"), [("QUEUED_BYTES_MAX", 20_000), ("QUEUED_S_MAX", 0.5)])
def test_a_worker_that_stops_pulling_loses_its_share_and_no_other_does(limit, value, monkeypatch):
    monkeypatch.setattr(f"galewatch.replica.server.feeding.shares.{limit}", value)
    scene = Scene()

    async def script():
        idle, busy = [await scene.subscribe(name) for name in "ab"]
        scene.rig.wait(0)
        await scene.catch_up(idle)
        for _ in range(60):
            scene.chatter()
            await scene.catch_up(busy)
        with pytest.raises(Unavailable, match="closed"):
            await idle.next()

    scene.play(script)


def test_a_worker_that_waits_for_something_else_keeps_its_share_and_loses_no_event(monkeypatch):
    monkeypatch.setattr("galewatch.replica.server.feeding.shares.QUEUED_BYTES_MAX", 20_000)
    scene = Scene()

    async def script():
        worker = await scene.subscribe("a")
        async with worker.reading_ahead():
            for _ in range(60):
                scene.chatter()
                await scene.members[0].call(gate_api.REACH, len(scene.rig.entries))
        assert worker._ahead_bytes > 20_000
        scene.chatter()
        wanted = scene.rows_for("a", worker.reached)
        assert rows_in(await scene.catch_up(worker)) == wanted

    scene.play(script)


def test_a_new_subscription_closes_the_worker_s_old_share():
    scene = Scene()

    async def script():
        old, _ = [await scene.subscribe("a") for _ in range(2)]
        scene.rig.fail("h1")
        with pytest.raises(Unavailable, match="closed"):
            await old.next()

    scene.play(script)


def test_an_answer_that_is_lost_ends_the_share_and_leaves_no_gap():
    scene = Scene()

    async def script():
        subscriber = await scene.subscribe("a")
        scene.rig.fail("h1")
        assert await scene.members[0].call(api.PULL_SHARE, api.Pull(subscriber._token, subscriber.reached))
        scene.rig.fail("h2")
        with pytest.raises(Unavailable, match="lost on the way"):
            await subscriber.next()

    scene.play(script)


def test_shares_end_with_the_feeder_s_own_feed_and_nobody_waits_for_it_while_its_gate_is_down():
    scene = Scene(members=2)

    async def script():
        subscriber = await scene.subscribe("a")
        scene.members[0].gate_down = True
        with pytest.raises(Unavailable, match="closed"):
            await subscriber.next()
        assert (await scene.subscribe("a")).feeder is scene.members[1]

    scene.play(script)


def test_a_feeder_that_is_behind_takes_no_newcomer(monkeypatch):
    monkeypatch.setattr(gate_api, "WAIT_S", 0.05)
    scene = Scene()

    async def script():
        await scene.subscribe("a")
        ahead = api.Subscription("b", len(scene.rig.entries) + 1)
        assert await scene.members[0].call(api.SUBSCRIBE, ahead) is None

    scene.play(script)


def test_gateways_wait_for_a_feeder_only_while_it_has_shares():
    scene = Scene()

    async def script():
        await scene.members[0].call(gate_api.REACH, 10**6)
        await scene.subscribe("a")
        reaching = asyncio.create_task(scene.members[0].call(gate_api.REACH, len(scene.rig.entries) + 1))
        for _ in range(20):
            await asyncio.sleep(0)
        assert not reaching.done()
        scene.rig.fail("h1")
        await reaching

    scene.play(script)


@pytest.mark.parametrize("seed", range(5))
def test_a_worker_borrows_a_feeder_and_goes_home_with_no_event_lost_or_repeated(seed, monkeypatch):
    monkeypatch.setattr(streams, "GO_HOME_EVERY_S", 0)
    scene = Scene(seed, members=3)
    home, broken, away = scene.members

    async def script():
        await scene.subscribe("b")
        home.down, broken.down, start, got = True, True, len(scene.rig.entries), []
        subscriber = await scene.subscribe("a")
        going = asyncio.create_task(subscriber.go_home())
        for turn in range(20):
            scene.chatter()
            home.down = turn < 5
            got += await scene.catch_up(subscriber)
        assert going.done() and home.pulls and away.pulls
        assert rows_in(got) == scene.rows_for("a", start)

    scene.play(script)


def test_a_worker_that_would_gain_too_many_services_opens_a_new_share(monkeypatch):
    monkeypatch.setattr("galewatch.replica.server.feeding.shares.MOVED_SERVICES_MAX", 1)
    scene = Scene()

    async def script():
        worker = await scene.subscribe("b")
        scene.rig.record(records.Enlist(without=["a"]))
        with pytest.raises(Unavailable, match="closed"):
            await scene.catch_up(worker)
        worker = await scene.subscribe("b")
        scene.chatter()
        wanted = scene.rows_for("b", worker.reached)
        assert wanted and rows_in(await scene.catch_up(worker)) == wanted

    scene.play(script)


def test_a_feeder_goes_on_feeding_between_two_openings(monkeypatch):
    monkeypatch.setattr("galewatch.replica.server.feeder.OPENING_GAP_S", 3600)
    scene = Scene()

    async def script():
        first = await scene.subscribe("a")
        second = api.Subscription("b", len(scene.rig.entries))
        assert await scene.members[0].call(api.SUBSCRIBE, second) is None
        scene.chatter()
        assert await scene.catch_up(first)

    scene.play(script)


def test_a_feeder_rests_only_after_an_update_that_was_quick(monkeypatch):
    class Dealt:
        index, is_midway = 0, False

        def __init__(self, *_):
            pass

        def __iter__(self):
            return iter(())

        def deal(self, update, run, steady, is_midway):
            clock.now, self.is_midway = clock.now + update.work_s, is_midway

    async def passes(_):
        for work_s, is_midway in (0.2, True), (0.2, True), (0, False), (0, False):
            yield SourcePass(SimpleNamespace(index=1, work_s=work_s), None, 0, is_midway)

    clock, sleep = SimpleNamespace(now=100.0), AsyncMock()
    monkeypatch.setattr(feeder, "WorkerShares", Dealt)
    monkeypatch.setattr(feeder, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(asyncio, "sleep", sleep)
    source = SimpleNamespace(open=AsyncMock(return_value=()), passes=passes)
    asyncio.run(Member(None, "n1").feeder._feed(source))
    assert [call.args[0] > 0 for call in sleep.await_args_list] == [False, False, False, True]
