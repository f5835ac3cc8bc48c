"""A message that reaches a receiver after its opposite, where nobody can put that right."""

from tests.executor import paging_world
from tests.executor.test_what_receivers_have import events, set_duty, stay_faulty
from tests.known_bugs.staging import given, with_control

world = paging_world.world


@with_control("delay_s", 30, 70, "2455: a message counts as lost after 45 s")
def test_2455_a_trigger_that_arrives_after_its_resolve_leaves_no_incident(world, delay_s):
    async def story():
        set_duty(world)
        await world.wait(3)
        fates = [{"delay_s": delay_s}]
        world.fate = lambda *_: fates.pop() if fates else {}
        world.rig.fail("h0")
        await world.wait(3)
        await stay_faulty(world, [], 120)

    world.run(story())
    given(events(world)[:2] == ["trigger", "resolve"] and events(world).count("trigger") == 2)
    assert not world.open
