"""A kind in shadow mode reads latency from a recording rule. The real rollback reads plain errors."""

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frame import pack_frame
from galewatch.log.entries import Kind
from tests.gate.pods import Web
from tests.gate.test_samples_by_host import HOSTS, RULE
from tests.gate.test_shadows import TRIALS

BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 472: a shadow delays a real rollback")


@pytest.mark.parametrize("latency", [50, pytest.param(900, marks=BUG)])
def test_472_a_shadows_recording_rule_delays_no_real_rollback(latency):
    web = Web()
    assert web.configure(TRIALS + b"scrape_interval_s: 2\n").error is None
    for turn in range(10):
        web.scrape(HOSTS, times=1)
        events = [Event(web.time, "latency_ms", "web", f"h{one}", value=latency + turn) for one in HOSTS]
        web.append(Kind.EVENTS, pack_frame([web.index().rows(events, None, [RULE] * 3)]), 3)
    web.deploy("v2")
    web.scrape(bad=HOSTS, times=4)
    assert web.proposed == ("v2", "v1")
