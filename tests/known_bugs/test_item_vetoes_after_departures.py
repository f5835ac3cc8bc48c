"""A veto on one item of a host, whose failing instance leaves and returns."""

from msgspec.structs import replace

from galewatch.gate import records
from galewatch.lab.check import api
from galewatch.lab.check.policy import REFERENCE, Kind, Param
from tests.check.scene import INVENTORY
from tests.check.test_absences import ON_ERRORS, errors_of_pair, place
from tests.check.test_stories import Story
from tests.known_bugs.staging import with_control


@with_control("neighbour_leaves", False, True, "bug 2750: a departure ends an item's veto")
def test_2750_only_the_series_that_fired_ends_an_items_veto(neighbour_leaves):
    restart = Kind("host", ON_ERRORS, params={"unit": Param(label="name")})
    story = Story(replace(REFERENCE, actions={"restart": restart}, rules={}))
    place(story, "h0")
    story.order(records.SetMode("restart", "approve", 600))
    errors_of_pair(story, 0.1, name="a")
    story.samples("error_rate", 0.1, 3, {"service": "web", "host": "h0", "labels": {"name": "a"}})
    story.order(records.Approve(story.until("restart", "pending").id, False))
    story.order(records.SetMode("restart", "live"))
    place(story)
    place(story, "h0")
    errors_of_pair(story, 0.1, count=1, name="a")
    if neighbour_leaves:
        web = INVENTORY.services[0]
        story.change(api.Patch(services=[replace(web, hosts=[one for one in web.hosts if one != "h0"])]))
    story.wait(1)
    errors_of_pair(story, 0.1, name="a")
    story.wait(20)
    assert [act.state for act in story.actions.values()] == ["cancelled"]
