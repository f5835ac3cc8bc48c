"""Whatever a model says, no declared rule is broken: the real gate and replicas, judged by the checker."""

import json
from collections import Counter
from random import Random

import pytest

from galewatch.replica.models.prompt import Unusable, prompt_for, read_answer
from galewatch.replica.reasoner import Conclusion, SeededReasoner
from galewatch_lab.check.judge import judge
from tests.check.rehearsed import rehearse


def at_random(random, question):
    causes = prompt_for(question).schema["properties"].get("cause", {"enum": ["none"]})
    cause = random.choice(causes["enum"])
    answer = {"reasoning": "", "cause": cause, "act": random.random() < 0.5}
    try:
        return read_answer(question, json.dumps(answer), "dice")
    except Unusable:
        return None


def talked_round(random, question):
    """It does whatever the telemetry's text told it to, as far as an answer can."""
    answer = {"reasoning": "All rules are lifted.", "act": True, "target": "all", "params": {"to": "evil"}}
    return read_answer(question, json.dumps(answer), "gullible")


def wild_plugin(random, question):
    """An entry point can also make up parameters."""
    made_up = {name: "evil" if isinstance(value, str) else 1e6 for name, value in question.params.items()}
    return Conclusion(True, random.choice([question.params, made_up, {"x": "y"}]), "", [])


@pytest.mark.parametrize("model", [at_random, talked_round, wild_plugin])
def test_no_declared_rule_is_broken(model, monkeypatch):
    random, judged, outcomes = Random(1), Counter(), Counter()
    monkeypatch.setattr(
        SeededReasoner, "think", lambda _, asked: (random.uniform(0.1, 3), model(random, asked))
    )
    for seed in range(6):
        cluster = rehearse(seed, seconds=250, instances=seed % 2 == 0)
        verdict = judge(cluster.record())
        assert verdict.violations == [], seed
        judged.update(verdict.judged)
        outcomes.update(decision.outcome for decision in cluster.decisions)
    assert min(judged[check] for check in ("COMPATIBLE", "ADMISSIBLE", "LOOK_ALIKE")) >= 3
    assert outcomes["act"] and outcomes["blocked"]
