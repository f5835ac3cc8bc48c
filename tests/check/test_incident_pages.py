"""An incident's page counts as the pages that it says it replaces, in its own rack."""

import pytest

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


@pytest.mark.parametrize(("key", "is_paged"), [("failed throttle_tenant t", True), ("incident 1", False)])
def test_no_incident_replaces_a_tenants_page(key, is_paged):
    scene = Scene()
    scene.send(*[{"tenant": "t", "signal": "quota_used", "value": 2}] * 3)
    scene.act("throttle_tenant", "t", state="refused")
    scene.paged(key, rack="r0", pages="failed throttle_tenant")
    unpaged(scene)
    assert ("OUTCOME_PAGES" not in scene.judge().broken) == is_paged
