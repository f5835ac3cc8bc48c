"""What is left of the costs that grew with a service, and of silences that Galewatch itself makes."""

import tracemalloc

from galewatch.evidence.event import Event
from galewatch.policy.inventory import Instance
from tests.known_bugs.staging import given, with_control
from tests.runbooks.test_held_up_heartbeats import POLICY, Fleet
from tests.scale.inputs import Wide


@with_control("width", 1000, 10_000, "5380: each patch copies its service's recent moves")
def test_5380_the_patch_of_one_pod_allocates_no_more_in_a_wider_rollout(width):
    def allocated(width):
        (wide := Wide(width, hosts=10)).switch()
        peaks = []
        for number in range(5):
            tracemalloc.start()
            wide.update([Instance(f"more-{number}", "h0", "v2")])
            wide._apply()
            peaks.append(tracemalloc.get_traced_memory()[1])
            tracemalloc.stop()
        return min(peaks)

    assert allocated(width) < 2 * allocated(1000)


@with_control("channel", "a", "a's new token", "5381: no heartbeat has come by its token or from its address")
def test_5381_a_sender_that_is_refused_under_a_new_token_and_address_has_no_host_power_cycled(
    monkeypatch, channel
):
    fleet = Fleet(monkeypatch)
    fleet.run(20)
    fleet.run(60, each_second=fleet.refuse("n1", channel), quiet="a")
    given(fleet.warned)
    assert not fleet.acted()


@with_control("services", ["cart", "blog"], ["cart"], "5462: both its service and its host get in elsewhere")
def test_5462_an_instance_is_spared_however_instances_are_dealt_out_to_gateways(monkeypatch, services):
    def send():
        for service, host in ((service, host) for service in ("cart", "blog") for host in ("h0", "h2", "h4")):
            machine = "n1" if host != "h4" and service in services else "n2"
            if machine not in fleet.cut_off:
                rows = fleet.series.rows([Event(fleet.time, "beat", service, host, value=1)])
                with fleet.gateways[machine].storing("a", "a", rows):
                    fleet.send_rows(rows)

    fleet = Fleet(monkeypatch, "instance", POLICY.replace("target: host", "target: service"))
    fleet.run(20, each_second=send, quiet="abc")
    fleet.cut_off = {"n1"}
    fleet.run(60, each_second=send, quiet="abc")
    assert not fleet.acted()
