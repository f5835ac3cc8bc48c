"""An alert also resolves when scrapes fail, so a look-alike outlasts a "resolved"."""

import pytest

from galewatch.evidence.facts.facts import VARIANTS_MAX
from galewatch.evidence.frames.variants import Origin
from galewatch.evidence.premises import explaining_fact
from galewatch.policy.world import Need
from tests.evidence.facts.test_fact_successors import is_held
from tests.evidence.facts.test_facts import state, under
from tests.evidence.stage import Stage, edited, fleet

ALERT = under("memory", Origin.ALERT)


def resolved(stage):
    assert state(stage, 1, ALERT) and state(stage, 0, ALERT)
    return stage


def holds_while(stage, seconds, reports=True):
    """Whether the host is held, every 10 s."""
    holds = []
    for _ in range(seconds // 10):
        stage.expire(after_s=10)
        stage.hardware(*[50] * reports, gap_s=0)
        stage.restart()
        holds.append(is_held(stage))
    return holds


@pytest.mark.parametrize("reports", [False, True])
def test_a_look_alike_ends_once_its_alert_has_stayed_resolved(reports):
    stage = Stage()
    holds_while(stage, 60, reports)
    assert holds_while(resolved(stage), 300, reports) == [True] * 29 + [False]
    assert explaining_fact(Need("drain_host", "h0"), stage.observations)[1] >= stage.head - 1


@pytest.mark.parametrize("is_heard_to_fire", [False, True])
def test_the_wait_counts_from_the_last_end(is_heard_to_fire):
    stage = resolved(Stage())
    stage.expire(after_s=200)
    assert not is_heard_to_fire or state(stage, 1, ALERT)
    state(stage, 0, ALERT)
    assert holds_while(stage, 300, reports=False) == [True] * 29 + [False]


def test_the_wait_starts_again_when_a_host_is_back_from_a_long_outage_and_a_person_is_told():
    stage = Stage()
    holds_while(stage, 400)
    assert all(holds_while(resolved(stage), 1000, reports=False))
    assert stage.observations.outlived_facts(stage.time) == [stage.series("burn_in")]
    holds = holds_while(stage, 380)
    assert all(holds[:30]) and not holds[-1]


def test_a_person_ends_the_wait_by_a_statement_or_a_retraction():
    assert not state(resolved(Stage()), 0, under("memory", Origin.PLAIN))
    stage = resolved(Stage())
    stage.retract([stage.series("burn_in")], 1, stage.head)
    assert not is_held(stage)


def test_a_retracted_firing_leaves_the_wait_of_the_end_before_it():
    stage = resolved(Stage())
    state(stage, 1, ALERT)
    stage.retract([stage.series("burn_in")], stage.head, stage.head)
    assert holds_while(stage, 300, reports=False) == [True] * 29 + [False]


@pytest.mark.parametrize("meanwhile", ["rename", "blink", "crowd"])
def test_nothing_else_cuts_the_wait_short(meanwhile):
    stage = resolved(Stage())
    if meanwhile == "rename":
        stage.edit(edited(("burn_in", "under_test")))
    if meanwhile == "blink":
        stage.edit(inventory=fleet(hosts=0, services=()))
        stage.edit(inventory=fleet())
    for number in range(2 * VARIANTS_MAX * (meanwhile == "crowd")):
        state(stage, 0, under(str(number)), after_s=0)
    assert holds_while(stage, 300, reports=False) == [True] * 29 + [False]
