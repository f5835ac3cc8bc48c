"""What a gate tells executors of their actions."""

from galewatch.cluster.config import Machine
from galewatch.executor.core import Executor
from galewatch.gate.server.dispatch import Dispatcher
from galewatch.gate.work import WorkWanted
from tests.gate.rig import ACTUATOR, Rig


class Dispatching(Rig):
    dispatcher = None

    def take(self, output):
        super().take(output)
        if self.dispatcher:
            self.dispatcher.publish(output)


def test_an_executor_that_hears_of_a_claim_and_its_end_together_lets_the_action_go():
    rig, executor = Dispatching(), Executor(Machine("n2", "localhost", 1, 1, True), "x")
    rig.wait(2)
    rig.dispatcher = Dispatcher(rig.gate)
    rig.request("drain_host", "h5")
    act = rig.last_act()
    executor.see(first := rig.dispatcher.work(WorkWanted("n2", 0, [])), 0)
    assert executor.actions == [act.id]

    rig.claim(act)
    rig.result(act, "done")
    executor.see(later := rig.dispatcher.work(WorkWanted("n2", first.index, executor.actions)), 1)
    assert (later.whole, [told.state for told in later.acts]) == (False, ["done"])
    assert executor.step(100, {ACTUATOR}) == ([], [])
