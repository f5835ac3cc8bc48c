"""Open bugs of the gate under the largest storms. Each test asserts what is promised."""

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.log.entries import Kind
from tests.cluster import small_inventory
from tests.gate.rig import Rig


class UncheckedRig(Rig):
    """It takes no checkpoint at each entry, which at this size would be most of the work."""

    def append(self, kind, payload=b"", count=1):
        self.take(self.gate.apply([self.entry(kind, payload, count)]))


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 190: past the first 2,250, failing deploys are looked at in turn, 250 a second",
)
def test_190_every_rollback_of_a_bad_deploy_of_the_whole_fleet_has_its_slot_within_15_s():
    rig = UncheckedRig(inventory=(inventory := small_inventory(8000)))
    instances = [(one["id"], host) for one in inventory["services"] for host in one["hosts"]]
    for value in 0, 0, 0, None, 0.5, 0.5, 0.5:
        rig.wait(1)
        if value is None:
            events = [Event(rig.time, "deploy", one["id"], text="v2") for one in inventory["services"]]
        else:
            events = [Event(rig.time, "error_rate", *instance, value=value) for instance in instances]
        rig.append(Kind.EVENTS, pack_frame([rig.index().rows(events)]), len(events))
    for _ in range(150):
        rig.wait(0.1)
    looked_at = {need.target for need in rig.gate.decider.cases.open} | {one.subject for one in rig.decisions}
    if len(looked_at) < 4000:
        pytest.fail("not even a budget's worth has had its turn")
    assert len(looked_at) == len(inventory["services"])
