"""Bug 2690: a gateway that has just started has heard no `up`."""

from tests.gateway.test_ups_across_edits import TARGET, Gateway
from tests.known_bugs.staging import given, with_control


@with_control("restarts", False, True, "2690: `host` and `node` are disputed until their target's next `up`")
def test_2690_a_central_exporters_fact_keeps_its_host_after_a_restart(restarts):
    gateway, labels = Gateway(), "node=h0 host=h3"
    given(gateway.host_under_test(f"{TARGET} node=h0", labels) == "h3")
    assert (Gateway() if restarts else gateway).host_under_test(labels=labels) == "h3"
