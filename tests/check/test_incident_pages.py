"""An incident's page counts as the pages that it says it replaces, in its own rack."""

import pytest

from tests.check.scene import Scene
from tests.check.test_checks_can_fail import unpaged, waiting_drain


@pytest.mark.parametrize(
    ("rack", "pages", "is_paged"),
    [("r0", "rack_budget, approve", True), ("r0", "rack_budget", False), ("r1", "approve", False)],
)
def test_an_approval_is_paged_by_the_incident_that_names_it(rack, pages, is_paged):
    scene = Scene()
    drain = waiting_drain(scene)
    scene.paged("incident 1", rack=rack, pages=pages)
    scene.finish(drain, "cancelled")
    unpaged(scene)
    assert ("APPROVAL_PAGES" not in scene.judge().broken) == is_paged
