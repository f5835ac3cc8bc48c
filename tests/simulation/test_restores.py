from itertools import product

import pytest

from galewatch_lab.simulation.restores import RESTORES
from galewatch_lab.simulation.run import Scope, simulate

BRAKED_THROUGHOUT = Scope.SIGNALS, 2
"""Too little of this fleet is healthy for its brakes to lift. A seventh seed makes up the six that act."""


@pytest.mark.parametrize(
    ("scope", "seed"), [*product([Scope.RESTORES], range(14)), *product([Scope.SIGNALS], range(7))]
)
def test_a_gate_that_is_restored_or_reopened_is_the_same_gate(scope, seed):
    outcome = simulate(scope, seed)
    assert outcome.failure is None
    assert outcome.marks["gate: a restore matched"] == RESTORES
    if (scope, seed) == BRAKED_THROUGHOUT:
        assert outcome.marks["decision: blocked"] and "decision: act" not in outcome.marks
    else:
        assert outcome.marks["decision: act"]


def test_holds_cover_what_matches_and_nothing_else():
    outcomes = [simulate(Scope.HOLDS, seed) for seed in range(2)]
    assert [one.failure for one in outcomes] == [None] * 2
    assert {"a hold expired", "a need was held"} <= {mark for one in outcomes for mark in one.marks}


def test_a_gate_that_takes_patches_in_runs_agrees_with_one_that_does_not():
    outcomes = [simulate(Scope.PATCHES, seed) for seed in range(3)]
    assert [outcome.failure for outcome in outcomes] == [None] * 3
    assert any(outcome.marks.get("a gate restarted") for outcome in outcomes)


def test_stops_and_vetoes_end_only_by_a_persons_word():
    outcomes = [simulate(Scope.RESTRAINTS, seed) for seed in (2, 3)]
    assert [outcome.failure for outcome in outcomes] == [None] * 2
    marks = {mark for outcome in outcomes for mark, count in outcome.marks.items() if count}
    assert {
        "a stop outlasted a colleague's",
        "a veto came to wait for a person",
        "blocked by rack_storm",
    } <= marks


def test_a_calm_site_is_untouched_by_the_others_troubles():
    outcomes = [simulate(Scope.SITES, seed) for seed in range(3)]
    assert [outcome.failure for outcome in outcomes] == [None] * 3
    assert {"blocked by drained", "blocked by site"} <= {
        mark for outcome in outcomes for mark in outcome.marks
    }


@pytest.mark.parametrize("seed", range(4))
def test_a_random_runbook_takes_every_step_that_is_due(seed):
    assert simulate(Scope.RUNBOOKS, seed).failure is None
