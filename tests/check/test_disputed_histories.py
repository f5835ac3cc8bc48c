"""The stories of random histories in which the checker once faulted a right gate."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check import api
from galewatch_lab.check.policy import REFERENCE, Param
from galewatch_lab.check.record import ActionRead, Undated
from tests.check.scene import INVENTORY, MACHINES, Scene, edited
from tests.check.test_stories import Story

BY_DISK = edited("actions", "drain_host", replace(REFERENCE, rules={}), params={"disk": Param(label="disk")})


def read_disk(scene, disk, value):
    scene.send(*[{"signal": "hw_errors", "host": "h7", "value": value, "labels": {"disk": disk}}] * 3)


@pytest.mark.parametrize("recovers", ["a", "b", None])
def test_an_action_may_be_aborted_once_its_own_item_has_recovered(recovers):
    scene = Scene(policy=BY_DISK)
    for disk in "abc":
        read_disk(scene, disk, 20)
    scene.claim(drain := scene.decide("drain_host", "h7", {"disk": "a"}))
    if recovers:
        read_disk(scene, recovers, 0)
    scene.finish(drain, "failed", claim=False)
    scene.change(ActionRead, view=replace(scene.last(ActionRead).view, outcome="unknown"))
    assert ("OUTCOME" in scene.judge().broken) == (recovers != "a")


@pytest.mark.parametrize(
    ("noes", "disk", "is_closed", "is_dismissed"),
    [(4, "a", True, True), (3, "a", True, False), (4, "b", True, False), (4, "a", False, False)],
)
def test_a_need_that_was_dismissed_while_it_was_held_is_owed_no_decision(noes, disk, is_closed, is_dismissed):
    """The decision lists no votes, but the log has them."""
    scene = Scene(policy=BY_DISK)
    scene.order(api.Hold("host", "h7", True))
    read_disk(scene, "a", 20)
    for machine in MACHINES[:noes]:
        scene.vote(machine, "drain_host", "h7", act=False, params={"disk": disk})
    if is_closed:
        scene.decide("drain_host", "h7", outcome="no_action")
    scene.order(api.Hold("host", "h7", False))
    scene.wait(20)
    assert ("NEED_DECIDED" in scene.judge().broken) != is_dismissed


@pytest.mark.parametrize(("moved_s", "taken"), [(2, []), (30, [("rollback_deploy", "v1")])])
def test_a_host_that_came_a_moment_before_a_notice_does_not_vouch_for_the_old_version(moved_s, taken):
    """The old host's only sample was bad, and the new host may have come with the deploy."""
    story, web = Story(), INVENTORY.services[0]
    story.change(api.Patch(services=[replace(web, hosts=["h1"])]))
    story.wait(200)
    story.errors(0.1, count=1, hosts=["h1"])
    story.change(api.Patch(services=[replace(web, hosts=["h6"])]))
    for _ in range(moved_s):
        story.errors(0.0, count=1, hosts=["h6"])
        story.wait(0.9)
    story.deploy("v2")
    for _ in range(200):
        story.errors(0.1, count=1, hosts=["h6"])
        story.wait(0.9)
    assert story.taken()[:1] == taken


@pytest.mark.parametrize(("leaves_after_s", "taken"), [(1, []), (12, [("rollback_deploy", "v3")])])
def test_a_host_that_leaves_firing_just_after_a_change_of_version_may_count_against_it(leaves_after_s, taken):
    """Only the inventory names the version. The successor has had one sample when the next deploy comes."""
    story, web = Story(), INVENTORY.services[0]
    story.change(api.Patch(services=[replace(web, hosts=["h7"])]))
    story.wait(200)
    story.errors(0.1, hosts=["h7"])
    story.wait(3)
    for host, seconds in ("h7", leaves_after_s), ("h4", 1):
        story.change(api.Patch(services=[replace(web, hosts=[host], version="v3")]))
        story.wait(seconds)
    story.errors(0.0, count=1, hosts=["h4"])
    story.deploy("v4")
    story.errors(0.1, hosts=["h4"])
    assert story.taken() == taken


@pytest.mark.parametrize(("is_retracted", "taken"), [(True, []), (False, [("rollback_deploy", "v1")])])
def test_a_successor_whose_healthy_run_is_retracted_may_be_judged_by_its_predecessor(is_retracted, taken):
    story, web = Story(), INVENTORY.services[0]
    story.change(api.Patch(services=[replace(web, hosts=["h1"])]))
    story.wait(200)
    story.errors(0.1, hosts=["h1"])
    story.change(api.Patch(services=[replace(web, hosts=["h6"])]))
    joined = story.position
    for _ in range(3):
        story.errors(0.0, count=1, hosts=["h6"])
        story.wait(2)
    if is_retracted:
        story.retract("error_rate", {"host": "h6"}, joined, story.position)
    story.wait(2)
    story.deploy("v2")
    story.errors(0.1, hosts=["h6"])
    assert story.taken() == taken


@pytest.mark.parametrize("is_superseded", [False, True])
def test_a_rollback_owes_its_page_only_if_no_other_version_has_come_since(is_superseded):
    scene = Scene(policy=edited("conditions", "service_errors", reset_by_deploy=False))
    scene.run = replace(scene.run, pager=True)
    scene.errors("h0", "h1", "h2", value=0.0)
    scene.deploy("v2")
    scene.errors("h0", "h1", "h2")
    scene.act("rollback_deploy", "web", {"from": "v2", "to": "v1"})
    for version in ("v3", "v1") * is_superseded:
        scene.patch(services=[replace(INVENTORY.services[0], version=version)])
    for _ in range(14):
        scene.wait(10)
        scene.errors("h0", "h1", "h2")
    assert ("ROLLBACK_PAGES" in scene.judge().broken) != is_superseded


@pytest.mark.parametrize("is_restored", [True, False])
def test_an_action_may_be_aborted_once_a_retraction_has_restored_its_veto(is_restored):
    scene = Scene(policy=replace(REFERENCE, rules={}))
    scene.fail("h7")
    scene.act("drain_host", "h7")
    scene.act("undrain_host", "h7", operator=True)
    first = scene.head + 1
    scene.hardware("h7", 0, 0, 0)
    scene.fail("h7")
    scene.claim(drain := scene.decide("drain_host", "h7"))
    if is_restored:
        scene.retract("hw_errors", "h7", first)
    scene.finish(drain, claim=False)
    scene.change(ActionRead, view=replace(scene.last(ActionRead).view, outcome="unknown"))
    for _ in range(8):
        scene.wait(10)
        scene.fail("h7")
    assert any(drain.action.id in each.evidence for each in scene.judge().violations) != is_restored


@pytest.mark.parametrize(("repeated", "is_allowed"), [("v1", True), ("v2", False), (None, False)])
def test_only_a_notice_of_the_version_before_an_undated_one_lets_a_rollback_go_there(repeated, is_allowed):
    scene = Scene()
    scene.errors("h0", "h1", "h2", value=0.0)
    scene.deploy("v9")
    scene.seen.append(Undated(scene.head))
    scene.errors("h0", "h1", "h2", value=0.0)
    if repeated == "v1":
        scene.deploy("v1")
        scene.errors("h0", "h1", "h2", value=0.0)
    for _ in range(1 + (repeated == "v2")):
        scene.deploy("v2")
    scene.errors("h0", "h1", "h2")
    scene.act("rollback_deploy", "web", {"from": "v2", "to": "v1"})
    assert (scene.judge().violations == []) == is_allowed
