"""A message that reaches PagerDuty after its opposite is put right, though its sender has died."""

import pytest

from tests.executor import paging_world
from tests.executor.test_what_receivers_have import INCIDENT, events, set_duty, stay_faulty

world = paging_world.world
pytestmark = pytest.mark.parametrize("sender_dies", [False, True])


def delay_the_next(world):
    fates = [{"delay_s": 30}]
    world.fate = lambda *_: fates.pop() if fates else {}


def test_a_late_trigger_leaves_no_incident(world, sender_dies):
    async def story():
        set_duty(world)
        await world.wait(3)
        delay_the_next(world)
        world.rig.fail("h0")
        await world.wait(3)
        if sender_dies:
            world.executors[0].kill()
        await stay_faulty(world, [], 120)

    world.run(story())
    assert events(world)[:2] == ["trigger", "resolve"] and events(world).count("trigger") == 2
    assert not world.open


def test_a_late_resolve_leaves_the_incident_open(world, sender_dies):
    async def story():
        set_duty(world)
        await stay_faulty(world, ["h0"], 5)
        delay_the_next(world)
        world.rig.heal("h0")
        await world.wait(3)
        if sender_dies:
            world.executors[0].kill()
        await world.wait(12)
        world.lacks_a_zone = sender_dies
        await stay_faulty(world, ["h0"], 120)

    world.run(story())
    assert events(world)[:3] == ["trigger", "resolve", "trigger"] and events(world).count("resolve") == 2
    assert world.open == {INCIDENT}
