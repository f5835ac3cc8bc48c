"""Bounds and waits that fixes left. Each varies the test of its fix."""

from tests.formats.state.test_series_identity import decoded
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("bug 458: some label sets are hashed otherwise than 0.6.0 did, and start afresh at the upgrade")
def test_458_a_series_with_an_exported_label_beside_a_points_own_is_the_same_as_under_0_6_0():
    own, under_0_6_0 = {"exported_node": "h1", "host.name": "h0"}, 1798831279169863681
    assert decoded("hw_errors", {"host.name": "h0"}, own).variants == [under_0_6_0]
