"""What is left of the costs that grew with a service, and of silences that Galewatch itself makes."""

import tracemalloc

from galewatch.policy.inventory import Instance
from tests.known_bugs.staging import given, with_control
from tests.runbooks.test_held_up_heartbeats import Fleet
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


@with_control("channel", "a", "a's new token", "5381: no heartbeat has come by the new token")
def test_5381_a_sender_that_is_refused_under_a_new_token_has_no_host_power_cycled(monkeypatch, channel):
    fleet = Fleet(monkeypatch)
    fleet.run(20)
    fleet.run(60, each_second=fleet.refuse("n1", channel), quiet="a")
    given(fleet.warned)
    assert not fleet.acted()
