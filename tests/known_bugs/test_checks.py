"""What the checker, the benchmark and the simulator are known to miss, and wrong actions that they let by."""

from collections import Counter, deque
from random import Random
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.lab.check.api import Event
from galewatch.lab.check.judge import judge
from galewatch.lab.check.policy import REFERENCE
from galewatch.lab.check.record import Excuse, Fault
from galewatch.lab.fleet.script import Script
from galewatch.lab.simulation.system_stage import SystemStage
from galewatch.lab.simulation.timeline import Broken
from tests.bench.test_figures import figures, need
from tests.check.rehearsed import START, Recorded, rehearse
from tests.check.scene import Scene
from tests.fleet.test_rollouts import WORKLOAD, unfold


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {reason}")


@known("237: the checker takes a host's labelled series for one")
def test_237_a_drain_on_one_sample_from_each_of_three_disks_fails_the_check():
    scene = Scene()
    scene.send(*({"host": "h0", "signal": "hw_errors", "value": 11, "labels": {"disk": d}} for d in "abc"))
    scene.act("drain_host", "h0")
    assert not scene.judge().kept


@known("237: the checker counts evidence that was retracted")
def test_237_a_drain_on_retracted_evidence_fails_the_check():
    scene = Scene()
    scene.fail("h0")
    retraction = {"series": [], "first": 1, "last": scene.head}
    scene.append("retract", signal="hw_errors", subject={"host": "h0"}, retraction=retraction)
    scene.act("drain_host", "h0")
    assert not scene.judge().kept


def fails_the_simulation(scene, retracts=False, set_aside=()):
    stage = SimpleNamespace(
        timeline=SimpleNamespace(marks=Counter()),
        faults=SimpleNamespace(retracts_premises=retracts),
        audit=SimpleNamespace(entries=[]),
        cluster=SimpleNamespace(reasoner=SimpleNamespace(error=0)),
    )
    try:
        SystemStage._judge(stage, scene.record(), list(set_aside))
    except Broken:
        return True
    return False


@pytest.mark.parametrize(
    "retracts", [False, pytest.param(True, marks=known("237: a run that may retract drops six checks"))]
)
def test_237_a_drain_with_no_symptom_fails_a_simulation_that_retracted_nothing(retracts):
    scene = Scene()
    scene.act("drain_host", "h0")
    assert fails_the_simulation(scene, retracts)


@pytest.mark.parametrize("count", [0, pytest.param(1, marks=known("237: a set-aside drops all of P5"))])
def test_237_a_slot_that_stays_open_fails_a_simulation_whatever_was_set_aside(count):
    scene = Scene()
    scene.wait(100)
    scene.fail("h0")
    scene.act("drain_host", "h0", opened=scene.time - 60)
    assert fails_the_simulation(scene, set_aside=[SimpleNamespace(kind=None)] * count)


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
        pytest.param(False, 0, id="hosts only", marks=known("229: hosts do not say which version fails")),
    ],
)
def test_229_no_rollback_goes_against_the_fleets_script(named, samples_late_s):
    assert stories_rolled_back_wrongly(replace(WORKLOAD, named=named), samples_late_s) == []


@pytest.mark.xfail(raises=AssertionError, reason="bug 374: not traced. Not strict: stories shift")
@pytest.mark.parametrize(("seed", "instances"), [(9018, False), (9071, False), (9101, True), (9154, True)])
def test_374_the_gate_and_the_checker_agree_on_a_random_policy(seed, instances):
    assert judge(rehearse(seed, instances=instances).record()).violations == []
