"""What the fixes of bugs 2282, 2303 and 2304 left open."""

import pytest

from galewatch.gate import records
from galewatch.matchers import Matcher
from tests.runbooks.site import policy_of
from tests.runbooks.test_episodes import climb, ladder, running
from tests.runbooks.test_items import Fleet
from tests.runbooks.test_outcomes import FAULTY, rig_with


def bug(number):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {number}")


def by_unit(*kinds):
    steps = "".join(f"  {one[:-1]}, params: {{unit: {{label: name}}}}}}\n" for one in ladder(*kinds))
    return FAULTY.removeprefix("format: 1").replace("hw_errors", "failed") + steps


@bug(2342)
def test_an_added_step_that_one_item_took_does_not_count_for_another():
    site = Fleet(text=by_unit("kick", "reload"))
    site.units(40, a=50, b=0)
    policy = policy_of(by_unit("save", "kick", "reload", "wipe"))
    site.order(records.Configure(site._gate.world.version, "ann", policy)).raise_if_refused()
    site.order(records.SetMode("save", "approve", prefix=site.position))
    site.units(10, a=50, b=0)
    (asked,) = (act for act in site.actions.values() if act.state == "pending")
    site.order(records.Approve(asked.id, False)).raise_if_refused()
    for kind in "save", "wipe":
        site.order(records.SetMode(kind, "live", prefix=site.position))
    site.units(60, a=50, b=50)
    assert "a" not in [act.params["unit"] for act in site.actions.values() if act.kind == "wipe"]


@bug(2343)
def test_a_ladder_goes_on_once_a_person_has_finished_a_drain_that_a_stop_aborted():
    rig = rig_with(*ladder("drain", "reboot"))
    act = running(rig, "drain")
    rig.record(records.Stop(stopped=True))
    rig.result(act, "failed")
    rig.record(records.Stop(stopped=False, prefix=rig.head))
    rig.record(records.Resolve(act.id, "done"))
    assert climb(rig) == ["drain", "reboot"]


@bug(2344)
@pytest.mark.parametrize("typed", ["!~[db,web]", "!~{db,web}", '!~("db"|"web")', "!~db | web", '!=["db"]'])
def test_a_list_is_refused_or_spares_what_it_names(typed):
    matcher = Matcher(f"role{typed}")
    assert matcher.doubt or not matcher.match({"role": "db"})
