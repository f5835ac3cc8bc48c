"""What a receiver had open when it was unset is resolved once the targets that it matched have recovered."""

import pytest

from tests.executor import paging_world
from tests.executor.test_what_receivers_have import INCIDENT, events, set_duty, stay_faulty

world = paging_world.world


@pytest.mark.parametrize("edits", [["set", "unset"], ["unset", "set"], ["unset"]], ids="-".join)
def test_another_teams_host_does_not_keep_its_incident_open(world, edits):
    async def story():
        set_duty(world, name="db", where=["team=db"])
        await stay_faulty(world, ["h0", "h1"], 10)
        for edit in edits:
            if edit == "set":
                set_duty(world, name="database", where=["team=db"])
            else:
                world.set("receiver.db", None)
            await stay_faulty(world, ["h0", "h1"], 20)
        assert world.incidents == [INCIDENT] and "resolve" not in events(world)
        await stay_faulty(world, ["h1"], 20)
        assert not world.open

    world.run(story())
