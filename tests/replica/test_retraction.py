"""A retraction drops the beliefs that have no other support, and keeps the rest."""

from galewatch.policy.world import Need
from tests.replica.scribe import Scribe, held


def test_an_earlier_fact_comes_back():
    log = Scribe()
    log.say("burn_in", 1, host="h0")
    (lie,) = log.say("burn_in", 0, host="h0")
    log.say("burn_in", 0, host="h1")
    at = log.retract("burn_in", lie, log.head, host="h0")
    memory = log.replica()
    assert (held(memory, "fact"), held(memory, "fact", target="h1")) == ([1], [0])
    assert memory.beliefs.basis(Need("drain_host", "h0")) == at


def test_a_fact_with_another_statement_stands_at_lower_confidence():
    log = Scribe()
    first, second = log.say("burn_in", 1, 1, host="h0")
    before = log.replica().beliefs.about(Need("drain_host", "h0"))[0]
    log.retract("burn_in", first, first, host="h0")
    after = log.replica().beliefs.about(Need("drain_host", "h0"))[0]
    assert (after.value, after.evidence) == (1, (second, second))
    assert after.confidence < before.confidence


def test_a_retraction_past_what_is_kept_leaves_a_doubt():
    log = Scribe()
    positions = log.say("burn_in", *[1, 0] * 8, host="h0")
    log.retract("burn_in", positions[1], log.head, host="h0")
    assert (held(log.replica(), "doubt"), held(log.replica(), "fact")) == ([0], [])
