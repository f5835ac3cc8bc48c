"""What a gate tells executors of their actions."""

from galewatch.cluster.config import Machine
from galewatch.executor.core import Executor
from galewatch.gate import records
from galewatch.gate.view.dispatch import Dispatcher
from galewatch.gate.view.overview import overview
from galewatch.gate.work import PagesWanted, WorkWanted
from tests.gate.rig import ACTUATOR, WORKERS, Rig


class Dispatching(Rig):
    dispatcher = None

    def take(self, output):
        super().take(output)
        if self.dispatcher:
            self.dispatcher.publish(output)


def test_an_executor_that_hears_of_a_claim_and_its_end_together_lets_the_action_go():
    rig, executor = Dispatching(), Executor(Machine("n2", "localhost", 1, 1, True), "x")
    rig.wait(2)
    rig.dispatcher = Dispatcher(rig.gate.view)
    rig.request("drain_host", "h5")
    act = rig.last_act()
    executor.see(first := rig.dispatcher.work(WorkWanted("n2", 0, [])), 0)
    assert executor.actions == [act.id]

    rig.claim(act)
    rig.result(act, "done")
    executor.see(later := rig.dispatcher.work(WorkWanted("n2", first.index, executor.actions)), 1)
    assert (later.whole, [told.state for told in later.acts]) == (False, ["done"])
    assert executor.step(100, {ACTUATOR}) == ([], [])


def with_a_worker_in_each_zone():
    rig, added = Dispatching(), [Machine(f"w{zone}", "localhost", 1, zone, False) for zone in range(5)]
    rig.record(records.Enlist(added))
    workers = rig.gate.memory.roster.workers
    for _ in range(30):
        for machine in added:
            rig.record(records.Join(machine.name, "s"))
            rig.report(machine.name)
        rig.wait(1)
    assert not any(workers[member].groups for member in WORKERS)
    rig.dispatcher = Dispatcher(rig.gate.view)
    return rig


def test_a_member_carries_out_an_action_that_no_worker_has_claimed():
    rig, executor = with_a_worker_in_each_zone(), Executor(Machine("n2", "localhost", 1, 1, True), "x")
    rig.request("drain_host", "h5")
    first = rig.dispatcher.work(WorkWanted("n2", 0, []))
    assert first.acts == []
    rig.wait(6)
    executor.see(later := rig.dispatcher.work(WorkWanted("n2", first.index, [])), 0)
    (claim,), _ = executor.step(3, {ACTUATOR})
    rig.record(claim)
    executor.see(rig.dispatcher.work(WorkWanted("n2", later.index, executor.actions)), 3)
    assert [call.verb for call in executor.step(3, {ACTUATOR})[1]] == ["execute"]


def test_a_member_stands_in_reserve_for_the_pages_of_its_workers():
    rig = with_a_worker_in_each_zone()
    rig.request("drain_host", "h5")
    rig.claim(act := rig.last_act())
    rig.result(act, "failed")
    member, worker = (rig.dispatcher.pages(PagesWanted(name, 0)) for name in ("n2", "w1"))
    assert "failed drain_host h5" in [page.key for page in member.own]
    assert (member.is_reserve, worker.is_reserve) == (True, False)


def test_executors_hear_of_the_incidents_of_a_removed_machine_that_held_no_group():
    rig = Dispatching()
    rig.record(records.Enlist([Machine("w0", "localhost", 1, 0, False)]))
    incident = records.TroubleIncident("w0", "trouble disk_full w0", "receiver.duty", "", 0, 1)
    rig.record(records.Paged(troubles_opened=[incident]))
    rig.wait(2)
    rig.dispatcher = Dispatcher(rig.gate.view)
    first = rig.dispatcher.work(WorkWanted("n2", 0, []))
    assert not rig.dispatcher.pages(PagesWanted("n2", 0)).troubles
    rig.record(records.Enlist(without=["w0"]))
    assert rig.dispatcher.work(WorkWanted("n2", first.index, [])).paged_index > first.paged_index
    assert rig.dispatcher.pages(PagesWanted("n2", 0)).troubles == [incident]


def test_a_machine_is_told_only_of_the_actions_in_force_that_it_tends():
    rig = with_a_worker_in_each_zone()
    rig.record(records.Enlist([Machine("w5", "localhost", 1, 0, False)]))
    for _ in range(30):
        for name in (f"w{number}" for number in range(6)):
            rig.record(records.Join(name, "s"))
            rig.report(name)
        rig.wait(1)
    for host in (hosts := ["h0", "h1"]):
        rig.request("drain_host", host)
        rig.claim(act := rig.last_act())
        rig.result(act, "done")

    def tended(machine):
        return sorted(force.target for force in rig.dispatcher.in_force(machine).in_force)

    assert tended("w0") and tended("w5") and sorted(tended("w0") + tended("w5")) == hosts
    assert tended("w1") == tended("n2") == hosts  # One is alone in its zone, and the other in reserve.


def test_the_overview_counts_all_unfinished_actions_and_lists_the_most_urgent():
    rig = Rig()
    rig.wait(2)
    for host in "h1", "h2":
        rig.request("drain_host", host)
    rig.claim(act := rig.last_act())
    rig.result(act, "unknown")
    seen = overview(rig.gate.view, 1)
    assert [act.target for act in seen.unfinished] == ["h2"]
    assert (seen.unfinished_by_state, seen.awaiting_approval) == ({"pending": 1, "unknown": 1}, 0)
