"""A retraction drops the beliefs that have no other support, and keeps the rest."""

import random

import pytest

from galewatch.policy.world import Need
from galewatch.replica.lineage import ERAS_MAX
from tests.replica.scribe import Scribe, held

ROLLBACK = {"kind": "rollback_deploy", "target": "s0"}


def state(log, memory, host="h0"):
    return memory.beliefs.seen.state(log.series("hw_errors", host=host), "host_faulty", log.time)[0]


def test_an_earlier_fact_comes_back_from_before_a_checkpoint():
    log = Scribe()
    log.say("burn_in", 1, host="h0")
    (lie,) = log.say("burn_in", 0, host="h0")
    log.say("burn_in", 0, host="h1")
    memory = log.restarted(log.replica())
    at = log.retract("burn_in", lie, log.head, host="h0")
    log.catch_up(memory)
    assert (held(memory, "fact"), held(memory, "fact", target="h1")) == ([1], [0])
    assert memory.beliefs.basis(Need("drain_host", "h0")) == at


def test_a_fact_with_another_statement_stands_at_lower_confidence():
    log = Scribe()
    first, second = log.say("burn_in", 1, 1, host="h0")
    before = log.replica().beliefs.about(Need("drain_host", "h0"))[0]
    log.retract("burn_in", first, first, host="h0")
    after = log.replica().beliefs.about(Need("drain_host", "h0"))[0]
    assert (after.value, after.cited) == (1, (second,))
    assert after.confidence < before.confidence


@pytest.mark.parametrize("seed", range(100))
def test_a_fact_is_what_the_log_says_without_the_retracted_events_or_else_in_doubt(seed):
    log, rng = Scribe(), random.Random(seed)
    memory, standing, compacted = log.replica(), {}, False
    for _ in range(25):
        if standing and rng.random() < 0.35:
            first = rng.randint(max(1, log.head - 6), log.head)
            last = rng.randint(first, log.head)
            log.retract("burn_in", first, last, host="h0")
            standing = {at: value for at, value in standing.items() if not first <= at <= last}
        else:
            value = rng.randint(0, 1)
            standing[log.say("burn_in", value, host="h0")[0]] = value
        memory = log.catch_up(log.restarted(memory) if memory.index else memory)
        eras = memory.beliefs.kept.get(log.series("burn_in", host="h0"), [])
        assert len(eras) <= ERAS_MAX
        if held(memory, "doubt"):
            assert compacted
        else:
            assert held(memory, "fact") == list(standing.values())[-1:]
        compacted |= any(era.uncited for era in eras)


def test_a_retraction_past_what_compaction_kept_leaves_a_doubt():
    log = Scribe()
    positions = log.say("burn_in", *[1, 0] * ERAS_MAX, host="h0")
    log.retract("burn_in", positions[1], log.head, host="h0")
    assert held(log.replica(), "doubt")


@pytest.mark.parametrize(
    ("values", "retracted", "expected"),
    [
        ([50, 50, 50], (0, 2), "unknown"),
        ([50, 50, 50], (0, 0), "unknown"),
        ([50, 50, 50, 50], (0, 0), "firing"),
        ([50, 50, 50, 50], (2, 2), "firing"),
        ([50, 50, 50, 50, 50], (3, 4), "firing"),
        ([50, 50, 50, 5, 50, 50], (0, 2), "unknown"),
        ([0, 50, 50, 50], (0, 0), "firing"),
        ([0, 0, 0], (0, 2), "clear"),
        ([50, 50, 50, 0, 0, 0], (3, 5), "unknown"),
        ([50, 50, 50, 0, 0, 0], (3, 3), "unknown"),
        ([50, 50, 50, 0, 0, 0], (0, 2), "clear"),
        ([50, 50, 50, 0, 0, 0, 0, 0, 0], (3, 5), "clear"),
    ],
)
def test_a_condition_stands_only_on_a_whole_run(values, retracted, expected):
    log = Scribe()
    positions = log.say("hw_errors", *values, host="h0")
    log.say("hw_errors", 50, 50, 50, host="h1")
    log.retract("hw_errors", positions[retracted[0]], positions[retracted[1]], host="h0")
    memory = log.replica()
    assert (state(log, memory), state(log, memory, "h1")) == (expected, "firing")


def test_retracted_samples_leave_a_run_that_is_under_way():
    log = Scribe()
    first, _ = log.say("hw_errors", 50, 50, host="h0")
    log.retract("hw_errors", first, first, host="h0")
    log.say("hw_errors", 50, host="h0")
    assert state(log, log.replica()) == "clear"
    log.say("hw_errors", 50, host="h0")
    assert state(log, log.replica()) == "firing"


def test_a_derived_belief_falls_with_the_majority_that_it_rests_on():
    log = Scribe()
    errors = log.failing_deploy(hosts=("h0", "h1", "h2"))
    memory = log.replica()
    for host, positions, left in ("h0", errors[0], [1]), ("h1", errors[1], []):
        at = log.retract("error_rate", positions[0], positions[-1], service="s0", host=host)
        memory = log.catch_up(log.restarted(memory))
        assert held(memory, "failing_before_deploy", **ROLLBACK) == left
        assert held(memory, "deploy", **ROLLBACK)
    assert memory.beliefs.basis(Need("rollback_deploy", "s0")) == at


def test_compaction_keeps_a_justification_only_while_it_can_matter():
    log = Scribe()
    log.say("burn_in", 1, host="h0")
    log.failing_deploy()
    memory = log.restarted(log.replica())
    memory.beliefs.compact(log.time + 899)
    assert held(memory, "failing_before_deploy", **ROLLBACK)
    memory.beliefs.compact(log.time + 901)
    assert list(memory.beliefs.kept) == [log.series("burn_in", host="h0")]
