"""Deciders that compete for the same budgets give the same marks and seals as one decider does."""

import random
from collections import Counter
from functools import cache

import pytest

from galewatch.gate import records
from galewatch.gate.commons import coordinator
from galewatch.gate.gate import Gate
from galewatch.gate.parts import commons
from galewatch.log.entries import Kind
from tests.gate.layouts.contention import ContendedWalk
from tests.gate.layouts.test_layouts import DECIDERS, SEEDS, Stop, fold_and_compare, sections_of

STEPS = 150


@cache
def recorded(seed):
    walk, stops = ContendedWalk(seed), []
    for step in range(1, STEPS + 1):
        walk.step()
        if step % 15 == 0:
            walk.rig.wait(0.02)
            stops.append(Stop(len(walk.rig.entries), walk.rig.gate.digest, sections_of(walk.rig.gate)))
    return walk.rig, stops


@pytest.mark.parametrize("seed", SEEDS)
def test_any_number_of_deciders_gives_the_same_marks_and_seals(seed):
    (rig, stops), rng = recorded(seed), random.Random(seed)
    for deciders, restores in (3, 0), (8, 0.5):
        gate = Gate(shards=rng.choice([0, 2]), deciders=deciders, shuffle=rng)
        for stop in stops:
            fold_and_compare(gate, rig, stop, rng)
            for position, answer in gate.view.answers.items():
                assert answer == rig.gate.view.answers[position], f"layouts differ in answer {position}"
            if rng.random() < restores:
                gate = Gate(gate.checkpoint(), shards=1, deciders=rng.choice(DECIDERS), shuffle=rng)


def test_the_logs_exhaust_budgets_and_have_every_order_both_obeyed_and_refused():
    rigs, obeyed, refused = [recorded(seed)[0] for seed in range(8)], set(), set()
    for rig in rigs:
        for entry in (entry for entry in rig.entries if entry.kind is Kind.RECORD):
            if answer := rig.gate.view.answers.get(entry.first):
                (refused if answer.error else obeyed).add(type(records.unpack_record(entry.payload)).__name__)
    assert refused >= {"Configure", "Request", "Approve", "Resolve"}
    assert obeyed >= refused | {"Stop", "Hold", "SetMode", "Setting", "NewGeneration", "Retract", "Change"}
    rules = Counter(decision.rule for rig in rigs for decision in rig.decisions)
    spanning = "fleet_budget", "rack_budget", "rollback_budget", "rollback_or_drain", "last_host", "storm"
    assert all(rules[rule] >= 3 for rule in (*spanning, "hold", "operator", "stop")), rules
    acts = [act for rig in rigs for act in rig.acts.values()]
    assert {act.kind for act in acts} >= {
        "drain_host",
        "undrain_host",
        "rollback_deploy",
        "reboot",
        "replace",
    }
    assert {act.state for act in acts} >= {"done", "failed", "cancelled", "shadow"}
    assert max(Counter((act.position, act.id[:-4]) for act in acts).values()) >= 4
    assert any(rig.has_halted for rig in rigs)


IMPURITIES = {
    "a hold on a host that only its own decider hears of": (
        commons,
        "is_fleet_wide",
        lambda hold: bool(hold.select),
    ),
    "decisions numbered in the deciders' order": (coordinator, "_TURN", lambda decided: decided.exchange),
    "the first decider's objection to an edit": (commons, "min", lambda found, default: next(found, default)),
}


@pytest.mark.parametrize("impurity", IMPURITIES)
def test_a_planted_impurity_is_caught(monkeypatch, impurity):
    logs = [recorded(seed) for seed in range(8)]
    monkeypatch.setattr(*IMPURITIES[impurity], raising=False)
    with pytest.raises(AssertionError, match="layouts differ"):
        for seed in range(len(logs)):
            test_any_number_of_deciders_gives_the_same_marks_and_seals(seed)
