"""Bug 2690: a gateway that has just started has heard no `up`."""

from tests.gateway.test_ups_across_edits import TARGET, Gateway
from tests.known_bugs.staging import given, with_control


@with_control("restarts", False, True, "2690: a look-alike is disputed until its target's next `up`")
def test_2690_a_central_exporters_fact_keeps_its_host_after_a_restart(restarts):
    gateway = Gateway()
    given(gateway.host_under_test(up=TARGET) == "h3")
    assert (Gateway() if restarts else gateway).host_under_test() == "h3"
