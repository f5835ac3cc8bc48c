"""Rollbacks that rest on a rate, or on a run with a span."""

from galewatch.evidence.event import Event
from tests.runbooks.site import Site

POLICY = """
signals: {errors: {of: instance, %s}, deploy: {of: service, role: deploy}}
conditions: {failing: {signal: errors, fires: {above: 5}, clears: {below: 1}, reset_by_deploy: true, %s}}
actions:
  revert: {target: service, reverts_deploy_within_s: 900, when: [{condition: failing, is: firing}]}
"""


def rollbacks(site, story, is_counter=False):
    """Each part of the story is a version, its errors a second, and how many seconds it runs."""
    total = 0
    for version, errors, seconds in story:
        site.send([Event(site.time, "deploy", "cart", text=version)])
        for _ in range(seconds):
            site.wait(1)
            total = total * is_counter + errors
            site.send([Event(site.time, "errors", "cart", host, value=total) for host in ("h0", "h2", "h4")])
    return [(one.params["from"], one.params["to"]) for one in site.actions.values()]


def test_a_deploy_whose_counter_rises_is_rolled_back():
    story = [("v1", 0, 100), ("v2", 100, 30)]
    assert rollbacks(Site(POLICY % ("rate_s: 60", "")), story, is_counter=True) == [("v2", "v1")]


def test_errors_that_linger_in_a_rates_window_are_not_blamed_on_the_fix():
    story = [("v1", 0, 100), ("v2", 0, 910), ("v2", 100, 100), ("v3", 0, 150)]
    assert rollbacks(Site(POLICY % ("rate_s: 60", "")), story, is_counter=True) == []


def test_a_span_is_counted_from_the_deploy():
    story = [("v1", 0, 30), ("v1", 9, 25), ("v2", 9, 25)]
    assert rollbacks(Site(POLICY % ("", "for_s: 30")), story) == []
    assert rollbacks(Site(POLICY % ("", "for_s: 30")), [("v1", 0, 30), ("v2", 9, 40)]) == [("v2", "v1")]
