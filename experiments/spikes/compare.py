"""What each way of starting calls costs under noise, on the benchmark's fleet in virtual time.

    PYTHONPATH=. python experiments/spikes/compare.py [VARIANT ...]

The real gate and replicas run with a log that commits at once, in steps of 0.1 s, on a quarter of Northgale.
An action's time runs from when its slot opened. `journal/spikes.md` has the results.
"""

import math
import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import product

import msgspec
import numpy as np
from galewatch.lab.fleet.feed import Feed
from galewatch.lab.fleet.script import Script
from galewatch.lab.fleet.workload import Burst, Workload
from galewatch.lab.replay.rehearsal import Rehearsal

from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.event import parse_lines
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.replica.beliefs import foresight
from galewatch.replica.voting import turns
from galewatch.replica.voting.turns import Turn

START, STEP_S, SEEDS = 1.8e9, 0.1, range(31, 37)
VARIANTS = (
    "plain",
    "every spike",
    "no head start",
    "all five ahead",
    "second group ahead",
    "second group just ahead",
    "moderate",
    "thrifty",
)


def set_up(variant):
    """Each run has a process of its own, so it may patch modules."""
    eager = turns.SCHEDULES["eager"]._replace(second_group=Turn())
    if variant == "every spike":
        foresight.FALSE_STARTS_MAX = math.inf
    elif variant == "no head start":
        foresight.Foresight.forecast = lambda *_: None
    elif variant == "all five ahead":
        eager = eager._replace(owners=tuple(turn._replace(symptom_lead_s=math.inf) for turn in eager.owners))
    elif variant == "second group ahead":
        eager = eager._replace(second_group=Turn(symptom_lead_s=1.0))
    elif variant == "second group just ahead":
        eager = eager._replace(second_group=Turn(symptom_lead_s=0.5))
    turns.SCHEDULES["eager"] = turns.SCHEDULES.get(variant, eager)


def run(variant, scenario, seed):
    set_up(variant)
    bursts = () if scenario == "ordinary" else (Burst(40),)
    script = Script(Workload(seed, scale=0.25, duration_s=120, bursts=bursts))
    inventory = parse_inventory(msgspec.json.encode(script.fleet.inventory()))
    cluster = Rehearsal(
        parse_policy(default_policy_text()), inventory, START, ReasonerSettings(error=0.05, seed=seed)
    )
    think, calls = cluster._reasoner.think, []
    cluster._reasoner.think = lambda question: calls.append(question.need) or think(question)
    feed, pace = Feed(script, np.ones(len(script.fleet.names), np.bool_), 0), script.series.pace
    for step in range(1, round(script.workload.end_s / STEP_S)):
        rows, endings, beats = feed.take(float(pace.beats(step * STEP_S)))
        cluster.time = START + step * STEP_S
        if len(rows):
            cluster.send(parse_lines(feed.render(rows, endings, START + pace.seconds(beats))))
        cluster._step()
    return [(d.kind, d.time - d.opened) for d in cluster.decisions if d.action], len(calls)


if __name__ == "__main__":
    cells = list(product(("ordinary", "storm"), sys.argv[1:] or VARIANTS))
    print("| load | variant | actions | p50 s | p99 s | rollbacks' p99 s | over 2 s | calls an action |")
    with ProcessPoolExecutor(3, max_tasks_per_child=1) as pool:
        runs = {(s, v): [pool.submit(run, v, s, seed) for seed in SEEDS] for s, v in cells}
        for (scenario, variant), futures in runs.items():
            took, calls = zip(*(future.result() for future in futures), strict=True)
            every = np.array([seconds for one in took for _, seconds in one])
            rollbacks = [seconds for one in took for kind, seconds in one if kind == "rollback_deploy"]
            times = " | ".join(
                f"{s:.1f}" for s in (*np.percentile(every, [50, 99]), np.percentile(rollbacks, 99))
            )
            late, each = np.mean(every > 2), sum(calls) / len(every)
            print(
                f"| {scenario} | {variant} | {len(every)} | {times} | {late:.1%} | {each:.1f} |", flush=True
            )
