"""A host that dies just before an edit has a silence read other series."""

from tests.known_bugs.staging import with_control
from tests.runbooks.test_edited_silences import after_an_edit


@with_control("metric", "beat", "pulse", "2402: a silence knows only those that have sent its new metric")
def test_2402_a_host_that_dies_just_before_its_heartbeats_metric_changes_is_fenced_or_paged(metric):
    site = after_an_edit({"metric: beat": f"metric: {metric}"}, 3, metric)
    site.report(metric, 900, 5, **{f"h{n}": 1 for n in range(1, 6)})
    assert "fence h0" in site.acted() or "h0" in str(site.pages)
