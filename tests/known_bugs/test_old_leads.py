"""Leads that testers of 0.7.0 found by reading, and that still hold."""

from tests.known_bugs.staging import given, with_control
from tests.runbooks.site import DRAINS, Site

ERRORS = """
signals: {errors: {of: host}}
conditions: {bad: {signal: errors, fires: {above: 40}, samples: 20, clears: {below: 30}}}
"""


@with_control("samples_each", 7, 19, "3260: a series is forgotten before two more have taken its place")
def test_3260_bad_samples_whose_label_changes_too_often_for_a_run_page(samples_each):
    site = Site(ERRORS + DRAINS)
    for number in range(8):
        site.report("errors", 15 * samples_each, 15, labels={"process": str(number)}, h1=99)
    given(not site.acted())
    assert [page.key for page in site.pages] == ["crowded errors"]
