"""Ways in which PagerDuty's open incidents still come to differ from the pages that stand."""

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.trouble import Trouble
from tests.executor import paging_world
from tests.executor.test_what_receivers_have import set_duty, stay_faulty
from tests.known_bugs.staging import given, with_control

world = paging_world.world


@with_control("returns", True, False, "3185: only its own machine knows of a trouble's incident")
def test_3185_a_troubles_incident_ends_after_its_machine_is_replaced(world, returns):
    async def story():
        set_duty(world)
        (machine := world.executors[2]).troubles = [Trouble("disk_full", "It is full.")]
        await stay_faulty(world, [], 30)
        given(world.open)
        machine.kill()
        machine.troubles = []
        if returns:
            machine.restart()
        await stay_faulty(world, [], 300)

    world.run(story())
    assert not world.open


@with_control("is_lost", False, True, "3186: a recovered log does not know what its lost history opened")
def test_3186_an_incident_from_before_a_recovery_ends_with_its_cause(world, is_lost):
    async def story():
        set_duty(world)
        await stay_faulty(world, [], 10)
        backup = world.rig.gate.checkpoint(), list(world.rig.entries)
        await stay_faulty(world, ["h0"], 30)
        given(world.open)
        if is_lost:
            world.rig.gate, world.rig.entries = Gate(backup[0]), backup[1]
        world.rig.record(records.NewGeneration(paging_world.GENERATION, "recovered", purpose="take_over"))
        for executor in world.executors:
            executor.restart()
        world.rig.record(records.Stop(False))
        await stay_faulty(world, [], 300)

    world.run(story())
    assert not [incident for incident in world.incidents if incident[2].startswith("protected")]


@with_control("purpose", "drill", None, "3187: nobody says whether a copied folder is a drill or a move")
def test_3187_a_resumed_copy_leaves_its_originals_incident_open(world, purpose):
    async def story():
        set_duty(world)
        await stay_faulty(world, ["h0"], 30)
        given(originals := set(world.open))
        world.begin_drill(records.NewGeneration(paging_world.GENERATION, "copied", purpose=purpose))
        world.rig.record(records.Stop(False))
        await stay_faulty(world, [], 90)
        assert originals <= world.open

    world.run(story())


@with_control("delay_s", 280, 4000, "3188: resolves are repeated for an hour, and a trigger may be later")
def test_3188_a_dead_senders_late_trigger_is_resolved(world, delay_s):
    async def story():
        set_duty(world)
        fates = iter([{"delay_s": delay_s}])
        world.fate = lambda executor, body: next(fates, {})
        await stay_faulty(world, ["h0"], 10)
        world.executors[0].kill()
        world.turns.append(world.turns.pop(0))
        await stay_faulty(world, ["h0"], 30)
        await stay_faulty(world, [], delay_s + 700)

    world.run(story())
    assert not [incident for incident in world.incidents if incident[2].startswith("protected")]
