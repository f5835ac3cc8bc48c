"""A condition's `overrides` and an action's `select`, which go by the inventory's labels."""

import pytest
from msgspec.structs import replace

from galewatch.evidence.event import Event
from tests.evidence.stage import Stage, edited, fleet
from tests.runbooks.site import DRAINS, Site

HEAT = """
signals: {heat: {of: host}}
conditions:
  bad:
    signal: heat
    fires: {above: 90}
    clears: {below: 70}
    overrides:
      - {select: [id=h0], fires: {above: 99}}
      - {select: [role=db], fires: {above: 80}, clears: {below: 60, for_s: 20}}
"""
ROLLBACK = """
signals: {errors: {of: instance}, deploy: {of: service, role: deploy}}
conditions:
  failing: {signal: errors, fires: {above: 5}, clears: {below: 1}, reset_by_deploy: true, overrides: [%s]}
actions:
  revert: {target: service, reverts_deploy_within_s: 900,
           when: [{condition: failing, is: firing}], select: [%s]}
"""


def test_the_first_override_that_selects_a_host_holds_for_it():
    site = Site(HEAT + DRAINS)
    site.report("heat", 15, h0=95, h1=85, h2=85, h3=95)
    site.report("heat", 15, h1=50, h3=65)
    assert sorted(site.acted()) == ["drain h1", "drain h3", "undrain h3"]
    site.report("heat", 15, h1=50)
    assert "undrain h1" in site.acted()
    cited = {one.subject: one.premises[0].get("override of bad") for one in site.decisions}
    assert cited == {"h1": 1, "h3": None}


def test_new_labels_are_an_edit_of_the_condition_and_no_recovery():
    site = Site(HEAT + DRAINS)
    site.report("heat", 15, h1=85, h2=85)
    site.relabel("h1", role="web")
    site.relabel("h2", role="db")
    site.wait(15)
    assert list(site.acted()) == ["drain h1", "drain h2"]
    site.report("heat", 15, h1=65, h2=65)
    assert list(site.acted()) == ["drain h1", "drain h2", "undrain h1"]


def test_an_override_holds_for_a_host_that_joins_and_after_a_restart():
    stage = Stage(edited(("below: 1}}", "below: 1}, overrides: [{select: [role=db], fires: {above: 2}}]}")))
    larger = fleet(300)
    larger.hosts[-1] = replace(larger.hosts[-1], labels={"role": "db"})
    stage.edit(inventory=larger)
    stage.hardware(5, 5, host="h299")
    stage.restart()
    stage.hardware(5, host="h299")
    stage.hardware(5, 5, 5, host="h298")
    assert (stage.state("h299"), stage.state("h298")) == ("firing", "clear")


def test_a_kind_is_taken_only_on_the_targets_that_it_selects_at_the_time():
    site = Site(
        HEAT + DRAINS.replace("drain: {target: host, when", "drain: {select: [role!=db], target: host, when")
    )
    site.report("heat", 15, h1=95, h2=95)
    assert [one.subject for one in site.decisions] == ["h2"]
    site.relabel("h1", role="cache")
    site.relabel("h2", role="db")
    site.report("heat", 30, h2=50)
    assert list(site.acted()) == ["drain h2", "drain h1", "undrain h2"]


@pytest.mark.parametrize("fields", [("{select: [tier=tin], fires: {above: 50}}", ""), ("", "tier=gold")])
def test_an_instance_has_its_services_labels_and_a_spared_service_pages_nobody(fields):
    site = Site(ROLLBACK % fields)
    for second in range(0, 400, 5):
        site.wait(5)
        for service in "cart", "blog":
            if second == 30:
                site.send([Event(site.time - 1, "deploy", service, text="v2")])
            value = 9 * (second >= 30)
            site.send([Event(site.time, "errors", service, host, value=value) for host in ("h0", "h2", "h4")])
    assert (list(site.acted()), [page.key for page in site.pages if "blog" in str(page)]) == (
        ["revert cart"],
        [],
    )
