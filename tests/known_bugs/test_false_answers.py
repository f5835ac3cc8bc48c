"""Answers that are partial, stale or guessed, and do not say so."""

from galewatch.gate import records
from tests.gate.rig import Rig
from tests.known_bugs.test_disagreements import bug
from tests.runbooks.test_prospects import why


@bug("2105: unknown evidence gets the same words as health")
def test_2105_a_host_that_fell_silent_while_failing_does_not_read_like_a_healthy_one():
    """A host's page in the console begins with this answer."""
    rig = Rig()
    rig.record(records.Hold("host", "h1", True))
    rig.fail("h1")
    rig.wait(400)
    rig.heal("h2")
    rig.wait(1)
    assert why(rig, "drain_host", "h1") != why(rig, "drain_host", "h2")
