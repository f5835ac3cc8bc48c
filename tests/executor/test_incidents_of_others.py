"""The cluster resolves the incidents of a machine that has gone, and never those of an original."""

import pytest

from galewatch.gate import records
from galewatch.trouble import Trouble
from tests.executor import paging_world
from tests.executor.test_what_receivers_have import set_duty, stay_faulty

world = paging_world.world
FULL = Trouble("disk_full", "It is full.")


async def open_a_trouble(world):
    set_duty(world)
    (machine := world.executors[2]).troubles = [FULL]
    await stay_faulty(world, [], 30)
    assert world.incidents == [("duty", "k1", "trouble disk_full n3")]
    return machine


@pytest.mark.parametrize("fate", ["removed", "wiped", "moved"])
def test_a_troubles_incident_ends_when_its_machine_leaves_or_forgets_it(world, fate):
    async def story():
        machine = await open_a_trouble(world)
        machine.kill()
        machine.troubles = []
        await stay_faulty(world, [], 120)
        assert world.open
        if fate == "removed":
            world.enlisted.remove(machine)
        elif fate == "wiped":
            (world.folder / machine.name / "troubles").unlink()
            machine.restart()
        else:
            machine.move_to("elsewhere")
            machine.restart()
        await stay_faulty(world, [], 30)
        assert not world.open and not world.rig.gate.memory.pages.leftovers.troubles

    world.run(story())


@pytest.mark.parametrize("is_enlisted", [False, True])
def test_a_trouble_that_lasts_keeps_its_incident_through_a_restart(world, is_enlisted):
    async def story():
        if not is_enlisted:
            world.enlisted.pop()
        machine = await open_a_trouble(world)
        machine.restart()
        await stay_faulty(world, [], 120)
        assert len(world.open) == len(world.opened) == 1

    world.run(story())


def test_a_resumed_copy_resolves_only_its_own_incidents_until_it_is_told_to_take_over(world):
    async def story():
        machine = await open_a_trouble(world)
        await stay_faulty(world, ["h0"], 30)
        assert len(originals := set(world.open)) == 2

        machine.troubles = []
        for executor in world.executors:
            executor.move_to("copy")
            executor.restart()
        world.rig.record(records.NewGeneration(8, "it was copied"))
        assert "recover --take-over" in world.rig.pages["generation 8"].summary
        await stay_faulty(world, ["h0"], 30)
        world.rig.record(records.Stop(False))
        await stay_faulty(world, ["h0", "h1"], 90)
        assert world.open > originals
        await stay_faulty(world, [], 300)
        assert world.open == originals

        world.rig.record(records.NewGeneration(9, "it was recovered", purpose="take_over"))
        world.rig.record(records.Stop(False))
        await stay_faulty(world, [], 90)
        assert not world.open

    world.run(story())


def test_a_copy_that_sends_an_inherited_page_again_does_not_take_it_back(world):
    async def story():
        set_duty(world)
        world.set_receiver("alerts", "alerts", type="alertmanager")
        world.fate = lambda *_: {"is_lost": True}
        await stay_faulty(world, ["h0"], 30)
        assert len(originals := set(world.open)) == 2
        world.rig.record(records.NewGeneration(8, "it was copied"))
        world.rig.record(records.Stop(False))
        await stay_faulty(world, ["h0"], 30)
        world.fate = lambda *_: {}
        await stay_faulty(world, [], 120)
        assert world.open == originals

    world.run(story())
