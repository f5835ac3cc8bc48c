"""What a team's token cannot do, and what the list of orders leaves out."""

import msgspec

from galewatch.gate import records
from tests.gate.incidents.racks import RACKS, RackRig
from tests.known_bugs.staging import given, with_control


class ListingRacks(RackRig):
    def __init__(self):
        self.listed = []
        super().__init__()

    def take(self, output):
        super().take(output)
        self.listed += map(msgspec.json.decode, output.orders)


@with_control("incident", 0, 1, "3710: an order for an incident is listed only under that")
def test_3710_a_hold_is_listed_under_the_host_that_it_covers(incident):
    rig = ListingRacks()
    rig.ail("hw_errors", *RACKS["a"])
    rig.record(records.Hold("host", "" if incident else "a0", True, incident=incident, author="ada"))
    given(rig.block_on("drain", "a0").rule == "hold")
    assert "a0" in [row["target"] for row in rig.listed]
