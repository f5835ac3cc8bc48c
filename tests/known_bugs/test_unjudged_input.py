"""What the checker cannot judge, and where it disagrees with the gate."""

from random import Random

import pytest
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import Event, Instance, Patch, Removed
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Budget, HoldDown, Kind, Param, Premise
from galewatch_lab.check.record import Answer, Batch, Fault, Telemetry
from tests.check.rehearsed import Recorded
from tests.check.scene import INVENTORY, MACHINES, Scene
from tests.check.sliced import judge_here, sliced
from tests.check.test_stories import Story
from tests.known_bugs.test_disagreements import bug


@pytest.mark.xfail(strict=True, raises=InvalidInput, reason="bug 237: the checker refuses the record")
def test_237_pods_that_only_telemetry_names_are_judged():
    cluster, service = Recorded(REFERENCE, INVENTORY, Random(1)), INVENTORY.services[0]
    cluster.send([Event(cluster.time, "error_rate", service.id, service.hosts[0], value=0, instance="pod")])
    cluster.run_until(cluster.time + 1)
    assert judge(cluster.record()).violations == []


@pytest.mark.xfail(strict=True, raises=InvalidInput, reason="bug 237: the checker refuses the record")
@pytest.mark.parametrize(
    "event",
    [
        {"signal": "hw_errors", "host": "h7", "labels": {"prometheus_replica": "a"}},
        {"signal": "error_rate", "service": "web", "host": "h0"},
    ],
    ids=["with a replica label", "of an instance"],
)
def test_237_every_scrape_is_judged(event):
    scene = Scene()
    scene.send(*[event | {"value": 20}] * 3)
    scene.seen.append(Telemetry("remote_write", scene.head - 2, 3))
    assert scene.judge().violations == []


@bug("237: the checker does not read the setting `match`")
def test_237_a_drain_is_allowed_once_match_names_the_cluster():
    scene = Scene(policy=replace(REFERENCE, scrape_interval_s=1))
    for cluster, value in ("west", 0), *[("east", 20)] * 3:
        scene.send({"signal": "hw_errors", "host": "h7", "value": value, "labels": {"cluster": cluster}})
        scene.seen.append(Telemetry("remote_write", scene.head, 1))
        if cluster == "west":
            scene.append("setting", name="match", value="cluster=east")
        scene.tick(1)
    scene.act("drain_host", "h7")
    assert scene.judge().violations == []


@bug("237: the record does not say whether a refusal had `fenced`")
def test_237_an_action_after_a_refusal_that_should_have_stopped_the_cluster_is_caught():
    """The whole cluster was down, and the actuator's 409 does not say that it is for another reason."""
    scene = Scene()
    scene.seen.append(Fault("restart all", scene.time, scene.time + 5, MACHINES))
    scene.wait(5)
    scene.fail("h7", "h19")
    scene.act("drain_host", "h7", state="refused")
    scene.act("drain_host", "h19")
    assert scene.judge().violations


@bug("237: the checker leaves causes to the replicas")
def test_237_a_rollback_in_a_cycle_that_failed_within_one_sample_is_caught():
    scene, (web, pair) = Scene(), INVENTORY.services
    scene.patch(services=[replace(web, depends_on=["pair"]), replace(pair, depends_on=["web"])])
    instances = [{"service": each.id, "host": host} for each in (web, pair) for host in each.hosts]
    for value in 0.0, 0.1:
        if value:
            scene.deploy("v2")
        for _ in range(3):
            scene.send(*({"signal": "error_rate", "value": value, **instance} for instance in instances))
    scene.act("rollback_deploy", "web", {"from": "v2", "to": "v1"})
    assert scene.judge().violations


@bug("237: the checker requires no page for a need that a veto blocks")
def test_237_a_veto_that_no_sample_can_end_must_page():
    scene = Scene()
    scene.run = replace(scene.run, pager=True)
    scene.fail("h7")
    scene.act("drain_host", "h7")
    scene.wait(31)
    scene.act("undrain_host", "h7", operator=True)
    scene.patch(remove=Removed(hosts=["h7"]))
    scene.patch(hosts=[INVENTORY.hosts[7]])
    for _ in range(18):
        scene.fail("h7")
        scene.wait(10)
    assert scene.judge().violations


@bug("3247: a slice has only the events that were acknowledged")
def test_3247_slices_find_a_missed_drain_whose_evidence_was_stored_but_never_acknowledged(tmp_path):
    scene = Scene()
    scene.hardware("h1", 0)
    scene.fail("h7")
    scene.change(Batch, answers=[Answer("n1", scene.time, scene.time, 0, 0, 0)])
    scene.wait(20)
    whole = scene.record()
    if "NEED_MET" not in judge(whole).broken:
        pytest.fail("the whole log must show the miss")
    assert "NEED_MET" in judge_here(sliced(whole, tmp_path)).broken


@pytest.mark.parametrize("others", ["", pytest.param("a", marks=bug("3249: a blocked item keeps its turn"))])
def test_3249_an_item_is_repeated_though_a_budget_blocks_another(others):
    """Unit b holds the budget's only place, so its repeat needs no other."""
    restart = Kind("host", REFERENCE.actions["drain_host"].when, params={"unit": Param(label="name")})
    one_place = Budget("restart", "fleet", 0, at_least=1)
    story = Story(replace(REFERENCE, actions={"restart": restart}, rules={"one_place": one_place}))
    story.samples("hw_errors", 20, 3, {"host": "h7", "labels": {"name": "b"}})
    story.until("restart", "claimed")
    for _ in range(40):
        story.samples("hw_errors", 20, 1, *({"host": "h7", "labels": {"name": n}} for n in [*others, "b"]))
        story.wait(0.9)
    assert sum(act.params == {"unit": "b"} for act in story.actions.values()) > 1


@pytest.mark.parametrize("newcomer", ["", pytest.param("late", marks=bug("3251: the gate says unknown"))])
def test_3251_the_gate_and_the_checker_agree_on_an_outcome_after_an_items_instance_has_left(newcomer):
    """Its successor is well. A newcomer beside that has had no whole run when the action is judged."""

    def run(*pods):
        instances = [Instance(pod, "h7", "v1") for pod in pods if pod]
        story.change(Patch(services=[INVENTORY.services[0].listing(instances)]))

    def report(pod, *values):
        for value in values if pod else ():
            named = {"service": "web", "host": "h7", "instance": pod, "labels": {"name": "b"}}
            story.samples("error_rate", value, 1, named)

    when = [Premise("service_errors", "firing", on_more_than=0.5)]
    restart = Kind("host", when, params={"unit": Param(label="name")})
    story = Story(replace(REFERENCE, actions={"restart": restart}, rules={"rest": HoldDown(seconds=600)}))
    run("old")
    report("old", 0.1, 0.1, 0.1)
    story.until("restart", "done")
    run("new")
    story.wait(1)
    report("new", 0, 0)
    run("new", newcomer)
    report(newcomer, 0.1, 0.1, 0)
    for _ in range(40):
        story.wait(2)
        report("new", 0)
    assert judge(story.record()).violations == []
