"""The real gate and replicas, on random policies, as the checker judges them."""

from collections import Counter
from unittest import mock

import pytest

from galewatch_lab.check.judge import judge
from tests.check.rehearsed import rehearse


def test_every_declared_rule_holds_and_every_need_is_decided():
    judged = Counter()
    for seed in range(18):
        verdict = judge(rehearse(seed).record())
        assert verdict.violations == [], f"python -m tests.check.rehearsed {seed} {seed}"
        judged.update(verdict.judged)
    checks = (
        "COMPATIBLE ADMISSIBLE LOOK_ALIKE MAJORITY NEED_DECIDED LIMIT_PAGES BLOCKED_PAGES ONLY_LOOK_ALIKES"
    )
    assert min(judged[check] for check in checks.split()) >= 5


def test_the_same_holds_with_labelled_series_and_retractions():
    for seed in range(3):
        verdict = judge(rehearse(seed, labels=True).record())
        assert verdict.violations == [], f"python -m tests.check.rehearsed {seed} {seed} labels"
        assert verdict.judged["ADMISSIBLE"]


@pytest.mark.parametrize(
    ("seed", "instances"),
    [
        (422, False),
        (300, True),
        (305, True),
        (324, True),
        (9018, False),
        (9040, False),
        (9052, False),
        (9071, False),
        (9029, True),
        (9143, True),
        (9154, True),
        (9062, True),
        (9101, True),
    ],
)
def test_seeds_on_which_the_gate_and_the_checker_once_disagreed(seed, instances):
    assert judge(rehearse(seed, instances=instances).record()).violations == []


def test_a_version_that_the_inventory_names_again_may_be_judged_by_its_last_pods():
    assert judge(rehearse(108, instances=True, holes=True).record()).violations == []


@pytest.mark.parametrize("seed", [332, 354])
def test_seeds_on_which_an_edit_or_a_retraction_once_led_to_a_wrong_action(seed):
    assert judge(rehearse(seed, labels=True, holes=True).record()).violations == []


def test_no_rollback_goes_to_a_version_through_which_a_silent_series_fired():
    assert judge(rehearse(302, labels=True).record()).violations == []


@pytest.mark.parametrize(("seed", "option"), [(1, "blinks"), (3, "rivals"), (205, "rivals")])
def test_seeds_on_which_a_deploy_once_ended_a_veto(seed, option):
    assert judge(rehearse(seed, **{option: True}).record()).violations == []


@pytest.mark.parametrize(
    ("seed", "options"),
    [
        *((seed, "rivals") for seed in (*range(200, 212), 305) if seed != 205),
        (302, "bare"),
        (100, "items ladders instances"),
        (11, "items instances"),
    ],
)
def test_seeds_that_were_once_dropped_or_left_failing(seed, options):
    assert judge(rehearse(seed, **dict.fromkeys(options.split(), True)).record()).violations == []


@pytest.mark.parametrize(
    ("option", "rule", "check"),
    [
        ("rivals", "gate.decider.effects.Effects.other_cause", "OTHER_CAUSE"),
        ("rivals", "gate.decider.vetoes.Vetoes.restore", "ADMISSIBLE"),
        ("bare", "gate.state.controls.Controls.check_prefix", "HELD"),
        ("blinks", "evidence.statements.Statements._keep_for_return", "LOOK_ALIKE"),
        ("holes", "evidence.deploys.updates.deploys.Deploys.hole", "ADMISSIBLE"),
    ],
)
def test_a_gate_that_lacks_one_rule_is_caught(option, rule, check):
    """Any change to the gate changes a seed's history, so this seeks one that fails only without it."""

    def is_caught(seed):
        with mock.patch(f"galewatch.{rule}", return_value=None):
            without = judge(rehearse(seed, **{option: True}).record()).broken
        return check in without and check not in judge(rehearse(seed, **{option: True}).record()).broken

    assert any(map(is_caught, range(1, 40)))
