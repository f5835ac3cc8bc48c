"""Ways in which PagerDuty's open incidents still come to differ from the pages that stand."""

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.trouble import Trouble
from tests.executor import paging_world
from tests.executor.test_what_receivers_have import set_duty, stay_faulty
from tests.known_bugs.staging import given, with_control

world = paging_world.world


@with_control("is_cut_off", False, True, "3185: a machine that cannot reach the log tells it of no incident")
def test_3185_a_troubles_incident_ends_after_its_machine_is_removed(world, is_cut_off):
    async def story():
        set_duty(world)
        await stay_faulty(world, [], 10)
        machine = world.executors[2]
        machine.is_cut_off, machine.troubles = is_cut_off, [Trouble("disk_full", "It is full.")]
        await stay_faulty(world, [], 30)
        given(world.open)
        machine.kill()
        world.enlisted.remove(machine)
        world.executors[0].restart()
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


@with_control("host", "copy", "localhost", "3187: a copy at the same address looks like a restart")
def test_3187_a_copied_machine_leaves_its_originals_trouble_open(world, host):
    async def story():
        set_duty(world)
        (machine := world.executors[2]).troubles = [Trouble("disk_full", "It is full.")]
        await stay_faulty(world, [], 30)
        given(originals := set(world.open))
        world.rig.record(records.NewGeneration(paging_world.GENERATION, "copied"))
        machine.troubles = []
        machine.move_to(host)
        machine.restart()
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
