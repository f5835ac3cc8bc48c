"""A real feeder and real subscribers, over a log that the test writes."""

import asyncio
import random
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from galewatch.errors import Unavailable
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import api as gate_api
from galewatch.policy.world import World
from galewatch.replica import api
from galewatch.replica.server.feeder import Feeder
from galewatch.replica.server.subscriber import Subscriber
from tests.cluster import small_inventory
from tests.gate.rig import Rig


class Member:
    """A feeder's server, and a link to it."""

    def __init__(self):
        self.handlers, self.down, self.pulls = {}, False, 0

    def on(self, method, handler):
        self.handlers[method] = handler

    async def call(self, method, request, _=None):
        if self.down:
            raise Unavailable("down")
        self.pulls += method is api.PULL_SHARE
        return method.reply.decode(msgspec.msgpack.encode(await self.handlers[method](request)))


class Scene(Rig):
    def __init__(self, seed=0, members=1):
        super().__init__()
        self.random, self.world = random.Random(seed), World.unpack(self.gate.world.pack())
        self.members = [Member() for _ in range(members)]

    def play(self, script):
        async def main():
            async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
                log = SimpleNamespace(entries=self._read)
                self.feeders = [Feeder(log) for _ in self.members]
                running = [
                    tasks.create_task(f.run(m)) for f, m in zip(self.feeders, self.members, strict=True)
                ]
                for feeder in self.feeders:
                    feeder.follow(self.world, None)
                await asyncio.sleep(0)
                await script()
                for task in running:
                    task.cancel()

        asyncio.run(main())

    async def _read(self, first, *_):
        await asyncio.sleep(0)
        return self.entries[first - 1 :][: self.random.randint(1, 9)]

    def update(self):
        for feeder in self.feeders:
            feeder.reached(len(self.entries))
        return gate_api.Update(len(self.entries), self.head, self.time, [], {}, [])

    async def subscribe(self, worker, groups, session="s"):
        others = [group for group in self.world.groups if group not in groups]
        wanted = api.Subscription(worker, session, others, len(self.entries))
        self.update()
        subscriber = Subscriber(self.members, wanted)
        assert await subscriber.subscribe() <= len(self.entries)
        subscriber.start_after(len(self.entries), self.head)
        return subscriber

    def chatter(self):
        for number in self.random.choices(range(40), k=self.random.randint(0, 6)):
            self.send("latency_ms", 0.1 * number, 1e300, np.pi, service=f"s{number}", host=f"h{number}")
            self.send("deploy", None, service=f"s{number}", text=f"v{self.head}")
            self.wait(0.01)


def rows(runs):
    return [
        (*row, run.versions.get(row[0]))
        for run in runs
        for row in zip(*(column.tolist() for column in run.columns), strict=True)
    ]


@pytest.mark.parametrize("seed", range(8))
def test_each_worker_gets_exactly_its_events_up_to_each_update_whenever_it_joins(seed, monkeypatch):
    monkeypatch.setattr("galewatch.evidence.frames.samples.PACKED_ROWS_MIN", [0, 1000][seed % 2])
    monkeypatch.setattr("galewatch.replica.server.shares.READERS_MAX", [1, 32][seed // 2 % 2])
    monkeypatch.setattr("galewatch.log.passes.THREAD_EVENTS_MIN", [0, 10**6][seed // 4])
    scene = Scene(seed)

    async def script():
        workers, compared = {}, 0
        for turn in range(60):
            name = scene.random.choice("abc")
            if name not in workers or scene.random.random() < 0.1:
                groups = scene.random.sample(scene.world.groups, 2)
                workers[name] = await scene.subscribe(name, groups, str(turn)), groups, len(scene.entries)
            subscriber, groups, after = workers[name]
            scene.chatter()
            update = scene.update()
            scene.chatter()
            whole = Samples.read(scene.entries[after : update.index]).resolved(scene.world)
            wanted = whole.select((scene.world.series_read_by(groups) | scene.world.is_deploy)[whole.series])
            assert repr(rows(await subscriber.events_to(update))) == repr(rows([wanted]))
            workers[name], compared = (subscriber, groups, update.index), compared + len(wanted.series)
        assert compared > 300

    scene.play(script)


@pytest.mark.parametrize(("limit", "value"), [("QUEUED_BYTES_MAX", 5000), ("QUEUED_S_MAX", 0.5)])
def test_a_worker_that_stops_pulling_loses_its_share_and_no_other_does(limit, value, monkeypatch):
    monkeypatch.setattr(f"galewatch.replica.server.shares.{limit}", value)
    scene = Scene()

    async def script():
        idle, busy = [await scene.subscribe(name, scene.world.groups) for name in "ab"]
        for _ in range(60):
            scene.chatter()
            await busy.events_to(scene.update())
        with pytest.raises(Unavailable, match="closed"):
            await idle.events_to(scene.update())

    scene.play(script)


def test_a_new_session_closes_the_old_one_s_share():
    scene = Scene()

    async def script():
        old, _ = [await scene.subscribe("a", scene.world.groups, session) for session in ("old", "new")]
        scene.fail("h1")
        with pytest.raises(Unavailable, match="closed"):
            await old.events_to(scene.update())

    scene.play(script)


def test_a_subscription_that_arrives_late_ends_the_share_and_leaves_no_gap():
    scene = Scene()
    (member,) = scene.members

    async def script():
        neighbour, subscriber = [await scene.subscribe(name, scene.world.groups) for name in "ba"]
        late = api.Subscription("a", "s", [], len(scene.entries))
        scene.fail("h1")
        await neighbour.events_to(scene.update())
        await member.call(api.SUBSCRIBE, late)
        scene.fail("h2")
        with pytest.raises(Unavailable, match="starts after"):
            await subscriber.events_to(scene.update())

    scene.play(script)


def test_a_worker_leaves_a_feeder_that_answers_and_deals_nothing(monkeypatch):
    monkeypatch.setattr(gate_api, "WAIT_S", 0.01)
    scene = Scene()

    async def script():
        subscriber = await scene.subscribe("a", scene.world.groups)
        unread = msgspec.structs.replace(scene.update(), index=len(scene.entries) + 1)
        with pytest.raises(Unavailable, match="fallen behind"):
            await subscriber.events_to(unread)

    scene.play(script)


def test_a_feeder_whose_world_lags_gives_everyone_the_events_that_it_cannot_place():
    scene = Scene()

    async def script():
        subscribers = [await scene.subscribe(name, [group]) for name, group in (("a", "g0"), ("b", "g1"))]
        scene.configure(inventory=small_inventory(80))
        scene.fail("h70")
        for subscriber in subscribers:
            assert len(rows(await subscriber.events_to(scene.update()))) == 3

    scene.play(script)


def test_a_feeder_that_is_behind_takes_no_newcomer(monkeypatch):
    monkeypatch.setattr(gate_api, "WAIT_S", 0.05)
    scene = Scene()

    async def script():
        await scene.subscribe("a", scene.world.groups)
        ahead = api.Subscription("b", "s", [], len(scene.entries) + 1)
        with pytest.raises(Unavailable, match="catching up"):
            await scene.members[0].call(api.SUBSCRIBE, ahead)

    scene.play(script)


def test_gateways_wait_for_a_feeder_only_while_it_has_shares():
    scene = Scene()

    async def script():
        await scene.members[0].call(gate_api.REACH, 10**6)
        await scene.subscribe("a", scene.world.groups)
        reaching = asyncio.create_task(scene.members[0].call(gate_api.REACH, len(scene.entries) + 1))
        for _ in range(20):
            await asyncio.sleep(0)
        assert not reaching.done()
        scene.fail("h1")
        await reaching

    scene.play(script)


@pytest.mark.parametrize("seed", range(5))
def test_a_worker_borrows_a_feeder_and_goes_home_with_no_event_lost_or_repeated(seed, monkeypatch):
    monkeypatch.setattr("galewatch.replica.server.subscriber.GO_HOME_EVERY_S", 0)
    scene = Scene(seed, members=3)
    home, broken, away = scene.members

    async def script():
        await scene.subscribe("neighbour", scene.world.groups)
        home.down, broken.down, start, got = True, True, len(scene.entries), []
        subscriber = await scene.subscribe("a", scene.world.groups)
        going = asyncio.create_task(subscriber.go_home())
        for turn in range(20):
            scene.chatter()
            update, home.down = scene.update(), turn < 5
            scene.chatter()
            got += await subscriber.events_to(update)
        assert going.done() and home.pulls and away.pulls
        assert repr(rows(got)) == repr(
            rows([Samples.read(scene.entries[start : update.index]).resolved(scene.world)])
        )

    scene.play(script)
