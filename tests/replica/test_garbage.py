"""A worker seldom runs the collector, so what it drops must be freed without it."""

import gc
import weakref

from galewatch.policy.world import Need
from tests.replica.scribe import Scribe


def test_replaced_beliefs_listed_reasons_and_surveys_leave_no_cycle():
    scribe = Scribe()
    scribe.failing_deploy()
    memory = scribe.replica()
    while gc.collect():  # Earlier tests' finalizers can leave garbage for a further pass.
        pass
    gc.disable()
    try:
        assert memory.beliefs.weigher.reasons(memory.beliefs.about(Need("rollback_deploy", "s0")))
        assert memory.beliefs.surroundings.survey(Need("rollback_deploy", "s0")).suspects
        memory.beliefs.surroundings.seat(set(), set())
        assert gc.collect() == 0
        observations = weakref.ref(memory.beliefs.observations)
        del memory
        assert observations() is None
    finally:
        gc.enable()
