"""A version whose pods were stuck beside an earlier one's, and whose notice comes after a recovery."""

from tests.gate.deploys.test_unready_versions import last_good_beside_stuck_pods
from tests.known_bugs.staging import given, with_control


@with_control("notice", "on time", "after v3 is ready", "2521: unready periods are the whole service's")
def test_2521_a_version_whose_own_pods_were_stuck_is_passed_over_after_a_recovery(notice):
    given(last_good := last_good_beside_stuck_pods(notice))
    assert last_good == "v1"
