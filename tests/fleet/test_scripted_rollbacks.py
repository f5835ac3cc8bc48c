"""Only the fleet's script knows which rollbacks are right."""

from collections import deque
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import Event
from galewatch_lab.check.policy import REFERENCE
from galewatch_lab.fleet.script import Script
from tests.check.rehearsed import START, Recorded
from tests.fleet.test_rollouts import WORKLOAD, unfold


def stories_rolled_back_wrongly(workload, samples_late_s):
    """The real gate and replicas hear the fleet's script, in which no rollback changes what follows."""
    script, waiting = Script(workload), deque()
    cluster = Recorded(replace(REFERENCE, rules={}), script.fleet.inventory(), Random(1))
    for time_s, events, patches in unfold(script, 45, START):
        cluster.run_until(START + time_s)
        waiting.append((time_s + samples_late_s, events))
        while waiting and waiting[0][0] <= time_s:
            if due := waiting.popleft()[1]:
                cluster.send(msgspec.convert(due, list[Event]))
        for patch in patches:
            cluster.change(patch)
    right = {script.fleet.names[service]: rollout.right for service, rollout in script.rollouts.items()}
    stories = {script.fleet.names[each.subject]: each.story for each in script.incidents}
    first = {act.target: act.params for act in reversed(cluster.actions.values()) if act.target in right}
    if not any(right[service] == (its["from"], its["to"]) for service, its in first.items()):
        pytest.fail("the script led to no right rollback")
    return [stories[one] for one, its in first.items() if right[one] != (its["from"], its["to"])]


@pytest.mark.parametrize(
    ("named", "samples_late_s"),
    [
        pytest.param(True, 5, id="patches overtake samples"),
        pytest.param(False, 0, id="hosts only"),
    ],
)
def test_no_rollback_goes_against_the_fleets_script(named, samples_late_s):
    assert stories_rolled_back_wrongly(replace(WORKLOAD, named=named), samples_late_s) == []
