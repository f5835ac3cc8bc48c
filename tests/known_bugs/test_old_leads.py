"""Leads that testers of 0.7.0 found by reading, and that still hold."""

from tests.evidence.facts.test_facts import under
from tests.evidence.stage import Stage, edited, fleet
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


@with_control("was_of", "host", "instance", "3261: an edit of `of` forgets which series fired")
def test_3261_a_healthy_disk_does_not_clear_a_host_whose_bad_one_rests_between_the_thresholds(was_of):
    stage = Stage(edited(("hw_errors: {of: host", f"hw_errors: {{of: {was_of}")))
    stage.hardware(99, 99, 99, service="cart", variant=under("bad"))
    given(stage.state() == "firing")
    stage.edit(edited())
    for _ in range(5):
        stage.hardware(0, variant=under("good"))
        stage.hardware(7, variant=under("bad"))
    assert stage.state() != "clear"


@with_control("name", "shop/cart", "cart", "3262: an early event is not looked for under a short name")
def test_3262_a_deploy_counts_if_it_came_just_before_its_service_joined(name):
    stage = Stage(inventory=fleet(services=["blog"]))
    stage.deploy("v2", service=name)
    stage.edit(inventory=fleet(services=["blog", "shop/cart"]))
    assert [notice.version for notice in stage.seen.notices("shop/cart")] == ["v1", "v2"]
