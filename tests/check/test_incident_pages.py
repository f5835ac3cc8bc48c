"""An incident's page counts as the pages that it says it replaces, in its own rack."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import ActionState, SetMode
from galewatch_lab.check.policy import REFERENCE, Kind, Premise
from tests.check.scene import Scene
from tests.check.test_checks_can_fail import unpaged, waiting_drain
from tests.check.test_retries_and_incidents import RACK, an_incident, read


@pytest.mark.parametrize(
    ("rack", "pages", "is_paged"),
    [("r0", "rack_budget, approve", True), ("r0", "rack_budget", False), ("r1", "approve", False)],
)
def test_an_approval_is_paged_by_the_incident_that_names_it(rack, pages, is_paged):
    scene = Scene()
    drain = waiting_drain(scene)
    scene.paged("incident 1", rack=rack, pages=pages)
    unpaged(scene)
    scene.finish(drain, "cancelled")
    assert ("APPROVAL_PAGES" not in scene.judge().broken) == is_paged


def test_an_incident_asks_for_no_approval_after_its_close():
    scene = an_incident("approve")
    scene.paged("incident 1", rack="r0", pages="approve")
    read(scene, RACK, "closed")
    drain = scene.decide("drain_host", "h0")
    unpaged(scene)
    scene.finish(drain, "cancelled")
    assert "APPROVAL_PAGES" in scene.judge().broken


@pytest.mark.parametrize(("waits_s", "is_owed"), [(5, False), (15, True)])
def test_an_approval_may_end_before_its_incident_is_raised_again(waits_s, is_owed):
    scene = an_incident("approve")
    scene.paged("incident 1", rack="r0", pages="rack_budget")
    drain = scene.decide("drain_host", "h0")
    scene.wait(waits_s)
    scene.finish(drain, "cancelled")
    unpaged(scene)
    assert ("APPROVAL_PAGES" in scene.judge().broken) == is_owed


def test_a_wait_goes_on_though_the_mode_left_approve_for_a_moment():
    scene = an_incident("approve")
    scene.paged("incident 1", rack="r0", pages="rack_budget")
    drain = scene.decide("drain_host", "h0")
    scene.order(SetMode("drain_host", "live"))
    scene.order(SetMode("drain_host", "approve"))
    unpaged(scene)
    scene.finish(drain, "cancelled")
    assert "APPROVAL_PAGES" in scene.judge().broken


@pytest.mark.parametrize(("waits_s", "is_owed"), [(0.4, False), (2, True)])
def test_a_wait_of_under_a_second_need_not_raise_its_incident_again(waits_s, is_owed):
    scene = an_incident("approve")
    scene.paged("incident 1", rack="r0", pages="rack_budget")
    scene.wait(16)
    drain = scene.decide("drain_host", "h0")
    scene.tick(waits_s - 0.1)
    scene.tick()
    scene.read_action(ActionState(drain.action.id, "cancelled", 1, scene.time, scene.head))
    unpaged(scene)
    assert ("APPROVAL_PAGES" in scene.judge().broken) == is_owed


@pytest.mark.parametrize(("failing", "is_paged"), [(["h4"], True), (["h4", "h9"], False), (["h9"], False)])
def test_an_incident_asks_for_no_approval_on_a_service_that_fails_in_another_rack(failing, is_paged):
    restart = Kind("service", [Premise("service_errors", "firing", 0.3)])
    scene = Scene(policy=replace(REFERENCE, actions={"restart": restart}, rules={}))
    scene.order(SetMode("restart", "approve"))
    scene.send(*({"service": "pair", "host": h, "signal": "error_rate", "value": 0.1} for h in failing * 3))
    action = scene.decide("restart", "pair")
    scene.paged("incident 1", rack="r0", pages="approve")
    unpaged(scene)
    scene.finish(action, "cancelled")
    assert ("APPROVAL_PAGES" not in scene.judge().broken) == is_paged


@pytest.mark.parametrize(("key", "is_paged"), [("failed throttle_tenant t", True), ("incident 1", False)])
def test_no_incident_replaces_a_tenants_page(key, is_paged):
    scene = Scene()
    scene.send(*[{"tenant": "t", "signal": "quota_used", "value": 2}] * 3)
    scene.act("throttle_tenant", "t", state="refused")
    scene.paged(key, rack="r0", pages="failed throttle_tenant")
    unpaged(scene)
    assert ("OUTCOME_PAGES" not in scene.judge().broken) == is_paged
