"""Compares ways of starting to reason early: the real gate and replicas, on the benchmark's fleet.

    PYTHONPATH=src python experiments/head_start/compare.py [--storm] [--seeds N] [--correlation C] [NAME ...]

The log commits at once and time moves in steps of 0.1 s, so figures are about 0.05 s off a real cluster's.
Only subjects that are in some story send events. Time runs from a slot's opening to its action.
`journal/head-start.md` discusses the results.
"""

import argparse
import math
import multiprocessing

import msgspec
import numpy as np

from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.event import parse_lines
from galewatch.evidence.premises import symptoms_since
from galewatch.fleet.feed import Feed
from galewatch.fleet.script import Script
from galewatch.fleet.workload import Burst, Workload
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.replay.rehearsal import Rehearsal
from galewatch.replica import foresight, stances

START, STEP_S = 1.8e9, 0.1


def _admissible_only(need, seen, time):
    return None if symptoms_since(need, seen, time) is None else 0.0


def _undo_only_when_clear(need, seen, time):
    undoes = seen.world.policy.actions[need.kind].undoes
    return (_admissible_only if undoes else foresight.due_in)(need, seen, time)


def _any_deploy(need, _, seen, time):
    return time - seen.releases(need.target)[0].ts <= foresight.DEPLOY_WATCHED_S


ALL_FIVE = {(stances, "FIRST_LINE"): 5}
NO_PLANS = {(stances.Stances, "_suppose"): lambda *_: None}
NO_DEPLOYS = {(foresight, "_is_busy_deploy"): lambda *_: False}
VARIANTS = {
    "none": ALL_FIVE | NO_PLANS | {(stances, "due_in"): _admissible_only},
    "first-sample": ALL_FIVE | NO_PLANS | NO_DEPLOYS | {(foresight, "LEAD_S"): math.inf},
    "second-sample": ALL_FIVE | NO_PLANS | NO_DEPLOYS | {(foresight, "LEAD_S"): 0},
    "shipped": {},
    "all-five": ALL_FIVE,
    "first-line-2": {(stances, "FIRST_LINE"): 2},
    "no-plans": NO_PLANS,
    "no-deploys": NO_DEPLOYS,
    "every-deploy": {(foresight, "_is_busy_deploy"): _any_deploy},
    "undo-when-clear": {(stances, "due_in"): _undo_only_when_clear},
    "lead-2": {(foresight, "LEAD_S"): 2, (stances, "LEAD_S"): 2},
    "lead-6": {(foresight, "LEAD_S"): 6, (stances, "LEAD_S"): 6},
}


def run(name, seed, storm, correlation):
    for (owner, attribute), value in VARIANTS[name].items():
        setattr(owner, attribute, value)
    script = Script(Workload(seed, 1.0, 120, bursts=(Burst(20),) if storm else ()))
    inventory = parse_inventory(msgspec.json.encode(script.fleet.inventory()))
    settings = ReasonerSettings(seed=seed, correlation=correlation)
    rehearsal = Rehearsal(parse_policy(default_policy_text()), inventory, START, settings)
    calls, think = [], rehearsal._reasoner.think
    rehearsal._reasoner.think = lambda question: calls.append(question.need.kind) or think(question)

    involved = np.zeros(len(script.fleet.names), np.bool_)
    involved[script.series.subject[list(script.bad)]] = involved[[m.subject for m in script.marks]] = True
    feed, pace, wrong = Feed(script, involved, 0), script.series.pace, 0
    names = script.fleet.names
    no_better = {
        names[i.subject] for i in script.incidents if (i.story, i.answer) == ("errors, then a deploy", "hold")
    }
    gate = rehearsal._gate
    for step in range(1, round(script.workload.end_s / STEP_S)):
        rows, endings, beats = feed.take(float(pace.beats(step * STEP_S)))
        rehearsal.time = START + step * STEP_S
        if len(rows):
            rehearsal.send(parse_lines(feed.render(rows, endings, START + pace.seconds(beats))))
        seen = len(rehearsal.decisions)
        rehearsal._step()
        for decision in rehearsal.decisions[seen:]:
            if decision.action:
                action = gate.world.policy.actions[decision.kind]
                facts = [
                    gate.world.series_about(c.fact, action.target, decision.subject)
                    for c in action.unless
                    if c.fact
                ]
                wrong += decision.subject in no_better or any(
                    gate.seen.facts.get(one) == 1 for (one,) in facts
                )
    times = [
        d.time - d.opened if d.action else math.inf
        for d in rehearsal.decisions
        if d.outcome in ("act", "escalated")
    ]
    return times, len(calls), wrong, sum(incident.answer.startswith("hold") for incident in script.incidents)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("names", nargs="*", default=list(VARIANTS))
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--storm", action="store_true")
    parser.add_argument("--correlation", type=float, default=0)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    jobs = [
        (name, seed, options.storm, options.correlation)
        for name in options.names
        for seed in range(options.seeds)
    ]
    with multiprocessing.Pool(options.processes, maxtasksperchild=1) as pool:
        results = iter(pool.starmap(run, jobs, chunksize=1))
    print("| start | actions | p50 s | p99 s | over 2 s | calls an action | wrong |\n" + "|---" * 7 + "|")
    for name in options.names:
        each_times, calls, wrong, held = zip(*(next(results) for _ in range(options.seeds)), strict=True)
        times = np.sort(np.concatenate(each_times))
        p50, p99 = times[len(times) // 2], times[int(len(times) * 0.99)]
        figures = f"{p50:.1f} | {p99:.1f} | {(times > 2).mean():.1%} | {sum(calls) / len(times):.1f}"
        print(f"| {name} | {len(times)} | {figures} | {sum(wrong)} of {sum(held)} |")
