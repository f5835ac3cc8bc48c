"""Leads that testers of 0.7.0 found by reading, and that still hold."""

from tests.evidence.stage import Stage, fleet
from tests.known_bugs.staging import given, with_control
from tests.runbooks.site import DRAINS, Site

ERRORS = """
signals: {errors: {of: host}}
conditions: {bad: {signal: errors, fires: {above: 40}, clears: {below: 30}}}
"""


@with_control("samples_each", 1, 2, "3260: a second sample of a series silences `crowded`")
def test_3260_bad_samples_whose_label_changes_too_often_for_a_run_page(samples_each):
    site = Site(ERRORS + DRAINS)
    for number in range(40):
        site.report("errors", 15 * samples_each, 15, labels={"process": str(number)}, h1=99)
    given(not site.acted())
    assert [page.key for page in site.pages] == ["crowded errors"]


@with_control("name", "shop/cart", "cart", "3262: an early event is not looked for under a short name")
def test_3262_a_deploy_counts_if_it_came_just_before_its_service_joined(name):
    stage = Stage(inventory=fleet(services=["blog"]))
    stage.deploy("v2", service=name)
    stage.edit(inventory=fleet(services=["blog", "shop/cart"]))
    assert [notice.version for notice in stage.observations.notices("shop/cart")] == ["v1", "v2"]
