"""PagerDuty's open incidents end up equal to the standing pages, whatever is late and whoever dies."""

import random

import pytest

from galewatch.gate import records
from galewatch.gate.state import leftovers
from galewatch.trouble import Trouble
from tests.executor import paging_world
from tests.executor.test_what_receivers_have import INCIDENT, events, set_duty, stay_faulty
from tests.gate.rig import refolded
from tests.gate.test_receivers import KEY, TEAMS

world = paging_world.world


def next_calls(world, *fates):
    left = list(fates)
    world.fate = lambda *_: left.pop(0) if left else {}


async def stay_for_long(world, hosts, minutes):
    """As `stay_faulty`, with fewer entries in the log."""
    for _ in range(3 * minutes):
        await stay_faulty(world, hosts, 5)
        await world.wait(15)


@pytest.mark.parametrize("dies_after_s", [None, 3, 20])
@pytest.mark.parametrize("delay_s", [30, 70, 280])
def test_a_late_trigger_leaves_no_incident(world, delay_s, dies_after_s):
    """After 20 s the sender has tried again, and logged that the page was taken."""

    async def story():
        set_duty(world)
        await world.wait(3)
        world.turns += [None] * 3
        world.turns[1:] = world.turns[:0:-1]  # The first turn is n1's, and the next comes long after.
        next_calls(world, {"delay_s": delay_s})
        world.rig.fail("h0")
        await world.wait(dies_after_s or 3)
        if dies_after_s:
            world.executors[0].kill()
        await stay_for_long(world, [], 7)

    world.run(story())
    assert events(world).count("trigger") == 2
    assert not world.open


@pytest.mark.parametrize("sender_dies", [False, True])
@pytest.mark.parametrize(("back_after_s", "delay_s"), [(0, 30), (12, 30), (12, 100)])
def test_a_late_resolve_leaves_the_next_incident_open(world, back_after_s, delay_s, sender_dies):
    async def story():
        set_duty(world)
        await stay_faulty(world, ["h0"], 5)
        next_calls(world, {"delay_s": delay_s})
        world.rig.heal("h0")
        await world.wait(3)
        if sender_dies:
            world.executors[0].kill()
        await world.wait(back_after_s)
        await stay_faulty(world, ["h0"], 150)

    world.run(story())
    assert len(world.opened) == 2 and world.incidents == [INCIDENT]


def test_a_trigger_that_is_nearly_an_hour_late_is_resolved_and_then_nothing_is_kept(world):
    async def story():
        set_duty(world, where=["page=protected"])
        await world.wait(3)
        next_calls(world, {"delay_s": 3500})
        await stay_faulty(world, ["h0"], 20)
        world.executors[0].kill()
        await stay_faulty(world, [], 10)
        await world.wait(3700)

    world.run(story())
    assert events(world) == ["trigger", *["resolve"] * 4, "trigger", "resolve"]
    state = world.rig.gate.memory.pages.leftovers
    assert not (state.by_id or state.to_repeat)


def test_a_second_faulty_host_opens_an_incident_only_for_those_whom_it_concerns(world):
    async def story():
        set_duty(world, "all", "all")
        for team in "db", "web":
            set_duty(world, team, team, where=[f"team={team}"])
        for hosts, told in (["h0"], "all db"), (["h0", "h1"], "all web"), (["h0", "h1", "h2"], "all db"):
            world.opened.clear()
            await stay_faulty(world, hosts, 90)
            assert sorted(event["routing_key"] for event in world.opened) == told.split()
            assert all(hosts[-1] in event["payload"]["summary"] for event in world.opened)
        assert world.incidents == [("duty", routing_key, KEY) for routing_key in ("all", "db", "web")]

    world.run(story())


async def fail_a_protected_host_each_second(world, rack_count):
    hosts = [
        {"id": f"x{number}", "rack": f"r{number % rack_count}", "protected": True} for number in range(100)
    ]
    set_duty(world, where=["page=protected"])
    world.rig.patch(hosts=hosts)
    for host in hosts:
        world.rig.fail(host["id"])
        await world.wait(1)


def test_a_storm_opens_an_incident_a_minute_at_most_and_leaves_one_open(world):
    async def story():
        await fail_a_protected_host_each_second(world, rack_count=100)
        assert len(world.opened) == 3  # At once, after 10 s, and a minute later.
        assert world.incidents == [INCIDENT]

    world.run(story())


def test_a_storm_in_one_rack_is_paged_once_more_and_leaves_only_the_racks_page_open(world):
    async def story():
        await fail_a_protected_host_each_second(world, rack_count=1)
        assert len(world.opened) == 2  # At once, and when the fifth host fails.
        assert [page_key for _, _, page_key in world.incidents] == ["incident 1"]

    world.run(story())


def test_repeated_resolves_keep_far_below_pagerdutys_limit(world):
    async def story():
        set_duty(world)
        for number in range(100):
            world.rig.record(records.Warn(f"event {number}", "It happened"))
        await world.wait(10)
        set_duty(world, where=["page=none"])
        await world.wait(30)
        assert len(world.opened) == 100 and not world.open
        world.arrived.clear()
        await world.wait(90)
        assert 20 <= len(world.arrived) <= 60 / leftovers.REPEAT_GAP_S + 5

    world.run(story())


def test_a_machine_that_pagerduty_throttles_waits_half_a_minute(world):
    tries = []

    async def story():
        set_duty(world)
        await world.wait(3)
        world.fate = lambda executor, _: tries.append(executor.name) or {"status": 429}
        await stay_faulty(world, ["h0"], 50)

    world.run(story())
    assert tries.count("n1") == 2


def test_a_trouble_keeps_its_incident_through_a_restart_and_gets_another_when_it_comes_back(world):
    async def story():
        set_duty(world)
        executor, full = world.executors[0], [Trouble("disk_full", "It is full.")]
        executor.troubles = full
        await world.wait(20)
        executor.restart()
        await world.wait(60)
        assert len(world.opened) == 1 and "resolve" not in events(world)
        executor.troubles = []
        next_calls(world, {"delay_s": 120})
        await world.wait(40)
        executor.troubles = full
        await world.wait(150)

    world.run(story())
    assert world.incidents == [("duty", "k1", "trouble disk_full n1")]


def test_a_troubles_late_trigger_leaves_no_incident(world):
    async def story():
        set_duty(world)
        next_calls(world, {"delay_s": 200})
        world.executors[0].troubles = [Trouble("disk_full", "It is full.")]
        await world.wait(30)
        world.executors[0].troubles = []
        await world.wait(400)

    world.run(story())
    assert len(world.opened) == 2 and not world.open


@pytest.mark.parametrize("seed", range(12))
def test_open_incidents_end_up_equal_to_standing_pages(world, seed):
    """A sender that dies here loses its disk too, so only the gate knows what may be open."""
    draw, faulty, teams = random.Random(seed), set(), {"a": None, "b": "db"}
    fates = [{}, {}, {}, {"status": 429}, {"status": 503}, {"is_lost": True}]
    fates += [{"delay_s": delay_s} for delay_s in (8, 40, 100, 280)]
    shares_a_key = draw.random() < 0.3

    def routing_key(name):
        return "a" if shares_a_key else name

    def set_receiver(name):
        set_duty(world, routing_key(name), name, where=[f"team={teams[name]}"] * bool(teams[name]))

    async def story():
        for name in teams:
            set_receiver(name)
        world.fate = lambda *_: draw.choice(fates)
        for _ in range(30):
            match draw.randrange(6):
                case 0 | 1:
                    (executor := draw.choice(world.executors)).kill()
                    (world.folder / executor.name / "troubles").unlink(missing_ok=True)
                    executor.restart()
                    draw.shuffle(world.turns)
                case 2:
                    teams[name := draw.choice("ab")] = draw.choice(["db", "web", None])
                    set_receiver(name)
                case _:
                    faulty.symmetric_difference_update({draw.choice(sorted(TEAMS))})
            await stay_faulty(world, faulty, draw.choice([5, 5, 15]))
        world.fate = lambda *_: {}
        await stay_for_long(world, faulty, 17)

    world.run(story())
    owed = [name for name, team in teams.items() if any(team in (None, TEAMS[host]) for host in faulty)]
    assert set(world.incidents) == {("duty", routing_key(name), KEY) for name in owed}
    assert len(world.incidents) <= len(owed)
    assert refolded(world.rig.entries, lambda: 200) == world.rig.gate.checkpoint()
