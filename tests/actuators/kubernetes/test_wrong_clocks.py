"""A pod's deadline is judged by the time that the members agree on."""

import contextvars
import time
from datetime import UTC, datetime

from galewatch.actuators import wall_time
from galewatch.actuators.kubernetes.change import is_overdue

AGREED = 1_600_000_000


def test_a_fast_clock_does_not_give_up_on_a_pod_that_is_still_in_its_grace_period():
    def verdicts():
        wall_time.clock.set(lambda: AGREED)
        deadlines = (datetime.fromtimestamp(AGREED + left_s, UTC).isoformat() for left_s in (30, -30))
        return [is_overdue({"metadata": {"deletionTimestamp": deadline}}) for deadline in deadlines]

    assert time.time() > AGREED + 30
    assert contextvars.copy_context().run(verdicts) == [False, True]
