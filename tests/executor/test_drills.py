"""A drill never writes to its original, and a take-over stops the members that it left behind."""

import asyncio
import contextlib
import random
from types import SimpleNamespace
from unittest import mock

import pytest

from galewatch.cluster.config import Cluster, LocalMachine, Machine
from galewatch.executor import former_members
from galewatch.gate import api, records
from galewatch.gate.gate import Gate
from galewatch.gate.view.dispatch import Dispatcher
from galewatch.gate.work import PagesWanted
from tests.executor import paging_world
from tests.executor.test_what_receivers_have import set_duty, stay_faulty
from tests.gate.rig import Rig
from tests.gate.test_receivers import put, rig_with, take
from tests.known_bugs.staging import run_in_virtual_time

world = paging_world.world
OLD = [Machine(f"n{zone}", "old", 20 * zone + 20, zone, True) for zone in range(3)]


def recovery(generation, purpose):
    return records.NewGeneration(generation, "it was recovered", former_members=OLD, purpose=purpose)


def written_to_former_members(rig):
    """The types of the records that an executor puts in their log. They have no leader at first."""
    written, answers = [], iter([False] * 5)

    async def call(_method, request, _patience_s):
        if appended := next(answers, True):
            written.append(type(records.unpack_record(request.request.payload)))
        return SimpleNamespace(appended=appended)

    welcome = SimpleNamespace(name="n", generation=0)
    link = SimpleNamespace(greet=lambda: asyncio.sleep(0, welcome), call=call, close=lambda: None)
    controls, own_log, gates = Gate(rig.gate.checkpoint()).memory.controls, mock.AsyncMock(), mock.AsyncMock()
    gates.ask.return_value = api.ClusterSettings(0, controls, [], 0, rig.gate.decider.summary.policy, "")
    cluster = Cluster(1, "c", [], "token", "secret", False, generation=controls.generation)
    watcher = former_members.FormerMembers(LocalMachine(None, cluster, OLD[0], None), own_log, gates)
    with mock.patch.object(former_members, "Link", return_value=link), contextlib.suppress(TimeoutError):
        run_in_virtual_time(asyncio.wait_for(watcher.watch(), 10))
    assert not own_log.append.called
    return set(written)


@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize(
    ("purposes", "stops_them"),
    [
        (["take_over"], True),
        (["drill"], False),
        (["take_over", "drill"], False),
        (["take_over", None], True),
        ([None], False),
    ],
)
def test_only_the_operators_word_stops_former_members(purposes, stops_them, is_resumed):
    rig = Rig()
    for generation, purpose in enumerate(purposes, 7):
        rig.record(recovery(generation, purpose))
    if is_resumed:
        assert not rig.record(records.Stop(False)).error
    assert written_to_former_members(rig) == ({records.Stop, records.Warn} if stops_them else set())


def test_a_drill_has_no_actuator_and_leaves_the_originals_actions_alone():
    (rig := Rig()).record(records.Setting("actuator.scripts", "http://scripts"))
    rig.request("drain_host", "h5")
    rig.claim(rig.last_act())
    rig.record(recovery(7, "drill"))
    assert not rig.gate.memory.controls.actuators and "drill" in rig.pages["generation 7"].summary
    rig.record(records.Stop(False))
    rig.request("drain_host", "h25")
    assert rig.last_act().state == "shadow"
    rig.record(records.Setting("actuator", "http://drill"))
    assert [act.off_limits for act in rig.gate.view.live.values()] == [True]


@pytest.mark.parametrize("seed", range(10))
def test_a_drill_touches_nothing_that_its_original_has_open_even_at_the_same_receivers(world, seed):
    draw, faulty = random.Random(seed), {"h0"}
    setters = [
        lambda: set_duty(world),
        lambda: world.set_receiver("alerts", "alerts", type="alertmanager"),
        lambda: world.set("pager", "http://pager.invalid/api/v2/alerts"),
    ]

    async def live(steps):
        for _ in range(12):
            draw.choice(steps)()
            await stay_faulty(world, faulty, draw.choice([5, 15]))

    def flip():
        faulty.symmetric_difference_update({draw.choice(["h1", "h2"])})

    async def story():
        for set_one in setters:
            set_one()
        world.rig.record(records.Warn("event", "It stands for an hour"))
        await live([flip, flip, *setters])
        originals = set(world.open)
        assert len(originals) >= len(setters)

        world.begin_drill(recovery(paging_world.GENERATION, "drill"))
        world.rig.record(records.Stop(False))
        await live([flip])
        assert not world.touched
        world.rig.record(records.Setting("actuator", "http://drill"))
        await live([flip, *setters])
        await stay_faulty(world, [], 90)
        assert world.touched and world.touched.isdisjoint(originals)

    world.run(story())


@pytest.mark.parametrize("is_receiver_edited", [False, True])
def test_a_take_over_resolves_an_inherited_incident_only_after_a_resume(is_receiver_edited):
    def to_resolve():
        listing = Dispatcher(rig.gate.view).pages(PagesWanted("n1", 0, keys))
        return {left.key.split()[0] for left in listing.leftovers.values() if left.due is not None}

    put(rig := rig_with(), "duty", type="pagerduty")
    rig.record(records.SetMode("drain_host", "approve", 600))
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    take(rig, "duty", [page.number for page in rig.pages.values()])
    rig.record(records.NewGeneration(int(rig.time), "it was recovered", purpose="take_over"))
    keys = list(rig.gate.memory.pages.listed)
    if is_receiver_edited:
        put(rig, "duty", type="pagerduty", url="http://copy")
    take(rig, "duty", [page.number for page in rig.pages.values()])
    assert not to_resolve()
    rig.record(records.Stop(False))
    assert to_resolve() == {"generation", "approve"}


def test_an_inherited_action_is_taken_over_only_once_its_kind_has_left_shadow():
    (rig := Rig()).request("drain_host", "h5")
    rig.record(records.NewGeneration(7, "it was recovered"))
    rig.record(records.SetMode("drain_host", "shadow"))
    rig.record(records.Stop(False))
    assert [act.off_limits for act in rig.gate.view.live.values()] == [True]
    rig.record(records.SetMode("drain_host", "live"))
    assert [act.off_limits for act in rig.gate.view.live.values()] == [False]
