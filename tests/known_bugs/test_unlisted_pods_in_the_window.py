"""A gateway's window holds what the gates can fold in under a second, so dear samples must weigh more."""

import pytest

from galewatch.evidence.event import Event
from galewatch.gateway.intake.pace import Window
from tests.gate.pods import Web
from tests.gateway import test_notices_without_versions as sending
from tests.gateway.intake.test_shares import StuckGates


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2207: each weighs 1")
def test_2207_a_sample_of_an_unlisted_pod_takes_more_of_the_window_than_a_listed_ones(monkeypatch):
    weights = []
    monkeypatch.setattr(Window, "sending", lambda _, events: weights.append(events))
    monkeypatch.setattr(sending, "Web", lambda: Web(instances=["v1-0-0"]))
    for pod in "v1-0-0", "unlisted":
        sending.take(StuckGates(), Event(1.0, "error_rate", "web", "h0", value=0.5, instance=pod))
    listed, unlisted = weights
    assert unlisted > listed
