"""A return that only the inventory shows has no date, so the errors just before it may be its own."""

import pytest
from msgspec.structs import replace

from galewatch.gate import records
from galewatch_lab.check import api
from tests.check.scene import INVENTORY
from tests.check.test_stories import Story


def after_errors_and(*listed, samples=()):
    """v1 is well and v2 fails. The inventory lists these versions, the samples come, and v4 fails."""
    story = Story()
    story.errors(0.0)
    story.order(records.Stop(stopped=True))
    story.deploy("v2")
    for version in "v2", *listed:
        story.change(api.Patch(services=[replace(INVENTORY.services[0], version=version)]))
        story.wait(0.5)
        if version == "v2":
            story.errors(0.1)
    for value in samples:
        story.errors(value, 1)
    story.deploy("v4")
    story.order(records.Stop(stopped=False))
    story.errors(0.1)
    return story


@pytest.mark.parametrize("listed", [["v1"], ["v3", "v1"]])
def test_no_rollback_goes_to_it_if_no_sample_has_come_since_the_errors(listed):
    story = after_errors_and(*listed)
    assert story.taken() == []
    assert any("deploy cannot tell" in page.key for page in story.pages)


@pytest.mark.parametrize("listed", [["v1"], ["v3", "v1"]])
def test_one_healthy_sample_shows_that_the_errors_were_not_its_own(listed):
    assert after_errors_and(*listed, samples=[0.0]).taken() == [("rollback_deploy", "v1")]
