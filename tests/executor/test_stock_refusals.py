"""Bug 2391: a framework's stock JSON is no reason."""

import pytest

from tests.executor.test_conflicts import refused, what_stops

STOCK = b'{"timestamp":"2027-01-09T12:00:00.000+00:00","status":409,"error":"Conflict","path":"/execute"}'
PROBLEM = b'{"type":"about:blank","title":"Conflict","status":409}'


@pytest.mark.parametrize("body", [STOCK, PROBLEM])
def test_a_409_that_gives_no_reason_stops_a_log_that_was_away(body):
    assert what_stops(refused(body)) == "the cluster"
