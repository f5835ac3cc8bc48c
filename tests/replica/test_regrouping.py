"""The gate drops the votes of a group that loses a service, so the replicas give them again at once."""

import msgspec

from galewatch.evidence.event import Event
from galewatch.gate import records
from galewatch.policy.inventory import Patch
from tests.replica.test_turns import Host


def test_a_service_that_changes_its_group_while_it_waits_is_voted_on_again():
    fleet = Host(period_s=1)
    service = fleet._gate.world.topology["s4"]

    def reports(value):
        for _ in range(3):
            fleet.wait(1)
            fleet.send([Event(fleet.time, "error_rate", "s4", host, value=value) for host in service.hosts])

    reports(0)
    fleet.order(records.Hold("service", "s4", True))
    fleet.send([Event(fleet.time, "deploy", service="s4", text="v2")])
    reports(0.5)
    reports(0.5)
    other = next(group for group in fleet._gate.world.groups if group != service.group)
    fleet.order(
        records.Change(records.pack_patch(Patch(services=[msgspec.structs.replace(service, group=other)])))
    )
    fleet.order(records.Hold("service", "s4", False))
    for _ in range(3):
        reports(0.5)
    assert [one.rule or one.outcome for one in fleet.decisions] == ["hold", "act"]
