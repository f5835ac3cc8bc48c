"""Old samples that can still pass for new ones."""

from tests.known_bugs.staging import with_control
from tests.runbooks.test_held_values_and_late_series import replay_into_a_store


@with_control("is_new_asker", False, True, "5340: only the asker knows that a series used to be prompt")
def test_5340_a_slow_replay_into_a_store_is_not_acted_on_by_a_member_that_takes_over(is_new_asker):
    assert "firing" not in replay_into_a_store(1.05, 200, is_new_asker)
