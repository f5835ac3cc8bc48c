"""A message that reaches a receiver after its opposite, where its sender cannot put that right."""

from tests.executor import paging_world
from tests.executor.test_what_receivers_have import events, set_duty, stay_faulty
from tests.known_bugs.staging import given, with_control

world = paging_world.world


@with_control("sender_dies", False, True, "2455: only its sender knows of a message that is on its way")
def test_2455_a_trigger_that_arrives_after_its_resolve_leaves_no_incident(world, sender_dies):
    async def story():
        set_duty(world)
        await world.wait(3)
        fates = [{"delay_s": 30}]
        world.fate = lambda *_: fates.pop() if fates else {}
        world.rig.fail("h0")
        await world.wait(3)
        if sender_dies:
            world.executors[0].kill()
        await stay_faulty(world, [], 120)

    world.run(story())
    given(events(world)[:2] == ["trigger", "resolve"] and events(world).count("trigger") == 2)
    assert not world.open
