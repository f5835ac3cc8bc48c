"""What each part is worth, by taking it away: `python -m benchmarks.beliefs.parts [VARIANT ...]`.

Every variant meets the same incidents, on virtual time. They are judged by the fleet's script. A time runs
from the sample that fires a symptom, and covers first actions that no rule blocked and whose symptom lasted.
"""

import math
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from itertools import combinations
from typing import Annotated
from unittest.mock import patch

import typer

from benchmarks.beliefs.stage import START, Stage
from galewatch.cluster.config import ZONES, ReasonerSettings
from galewatch.gate import support
from galewatch.gate.teller import Teller
from galewatch.lab.bench.figures import LATE_S, spread
from galewatch.lab.fleet.workload import Workload
from galewatch.replica import turns
from galewatch.replica.beliefs import Beliefs

STEP_S = 0.05
DAMAGE_EVERY_S = 30
DIVERGENCE_MAX = 16

VARIANTS = {
    "whole": {},
    "no-lasting-beliefs": {"forgets": True},
    "one-reasoner": {"zones": 1},
    "no-grafting": {"grafting": False},
    "damage": {"damage": True},
    "damage-no-grafting": {"damage": True, "grafting": False},
    "correlation-0.1": {"correlation": 0.1},
    "correlation-0.5": {"correlation": 0.5},
    "correlation-1": {"correlation": 1.0},
}


def run(workload, forgets=False, zones=ZONES, grafting=True, damage=False, correlation=0.0):
    with ExitStack() as patches:
        if forgets:
            keep = Beliefs.keep
            patches.enter_context(
                patch.object(Beliefs, "keep", lambda self, series, *_: keep(self, series, []))
            )
        if zones == 1:
            for rule in "carries_action", "carries_dismissal":
                patches.enter_context(patch.object(support.Tally, rule, lambda tally, *_: tally.lead > 0))
            # The gate waits for two ballots, so show it the one twice, and count it once.
            sides, current = Teller.sides, Teller.current
            patches.enter_context(
                patch.object(Teller, "sides", lambda *given: [side * 2 for side in sides(*given)])
            )
            patches.enter_context(patch.object(Teller, "current", lambda *given: current(*given)[:1]))
            patches.enter_context(patch.object(support, "LEAD_TO_DISMISS", 1))
            patches.enter_context(
                patch.multiple(
                    turns, FIRST_LINE=ZONES, CAREFUL_FIRST_LINE=ZONES, second_joins=lambda _: False
                )
            )
        stage = Stage(workload, ReasonerSettings(correlation=correlation), STEP_S, zones)
        decisions, answers = defaultdict(list), defaultdict(dict)
        stage.on_decision = lambda decision: decisions[decision.kind, decision.subject].append(decision)
        stage.on_proposal = lambda zone, p: answers[p.need, p.basis].setdefault(zone, p)
        for turn in range(math.ceil(workload.end_s / DAMAGE_EVERY_S)):
            stage.run_until((turn + 1) * DAMAGE_EVERY_S, grafting)
            if damage:
                memory = stage.damaged(turn % ZONES)
                peers = [replica.memory for replica in stage.replicas if replica.zone != turn % ZONES]
                while grafting and stage.round(memory, peers).still_wrong > DIVERGENCE_MAX:
                    pass
                stage.restart(turn % ZONES, memory)
    return f"{judged(stage, decisions)} calls={stage.calls}\n    {likeness(stage, answers)}"


def judged(stage, decisions):
    script, times, wrong, look_alikes, next_start = stage.script, [], 0, 0, {}
    for incident in sorted(script.incidents, key=lambda incident: -incident.start_s):
        subject, end_s = incident.subject, next_start.get(incident.subject, math.inf)
        next_start[subject] = incident.start_s
        all_made = decisions[script.action(subject), script.fleet.names[subject]]
        made = [d for d in all_made if incident.start_s <= d.time - START < end_s]
        if not made or any(decision.outcome == "blocked" for decision in made):
            continue
        acted_s = next((d.time - START - incident.due_s for d in made if d.outcome == "act"), math.inf)
        if incident.answer == "hold":
            look_alikes += 1
            wrong += acted_s < math.inf
        elif incident.answer == "act":
            faded = not made[0].premises and made[0].time - START - incident.due_s < LATE_S
            if not faded:
                times.append(acted_s)
    timed, late = spread(times), sum(time > LATE_S for time in times)
    return f"wrong={wrong}/{look_alikes} late={late}/{len(times)} p50_s={timed.p50:.2f} p99_s={timed.p99:.2f}"


def likeness(stage, answers):
    """Over every pair of replicas' first answers to one question."""
    same = Counter()
    for by_zone in answers.values():
        for ours, theirs in combinations(by_zone.values(), 2):
            same["pairs"] += 1
            for part in "trace", "summary", "lineage":
                same[part] += getattr(ours, part) == getattr(theirs, part)
            same["action"] += (ours.act, ours.params) == (theirs.act, theirs.params)
    pairs = same.pop("pairs", 0)
    return f"pairs={pairs} " + " ".join(f"same_{part}={count / pairs:.2%}" for part, count in same.items())


def main(
    variants: Annotated[list[str] | None, typer.Argument()] = None,
    duration: float = 1800,
    seed: int = 1,
    processes: int = 3,
) -> None:
    workload = Workload(seed, scale=0.25, duration_s=duration)
    with ProcessPoolExecutor(processes) as pool:
        runs = {name: pool.submit(run, workload, **VARIANTS[name]) for name in variants or VARIANTS}
        for name, result in runs.items():
            print(f"{name}: {result.result()}", flush=True)


if __name__ == "__main__":
    typer.run(main)
