"""What each way of gathering honest votes costs, on the benchmark's fleet in virtual time.

    PYTHONPATH=src:. python experiments/honest_votes/compare.py    # at commit 9d1735e

The real gate and replicas run with a log that commits at once, in steps of 0.1 s. Only subjects that are in
some story send events. An action's time runs from when its slot opened. `journal/honest-votes.md` has the
results.
"""

import math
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
from galewatch.gate import support
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.replica.voting import stances, turns

START, STEP_S, SEEDS = 1.8e9, 0.1, (31, 32, 33)
SECOND = "    second_group: true\n"


def lead_of_two(tally, backers):
    lead = len(backers) - len(tally.noes)
    return lead > 0 and (lead >= 2 or len(backers) >= 3) and support.is_seconded(backers)


def set_up(variant):
    """Returns the policy. Each run has a process of its own, so it may patch modules."""
    text = default_policy_text().decode().replace(SECOND, "")
    seconded = {"no second group": [], "second group for undos too": ["drain_host", "undrain_host"]}
    for kind in seconded.get(variant, ["drain_host"]):
        for name in kind, kind.replace("drain_host", "throttle_tenant"):
            text = text.replace(f"\n  {name}:\n", f"\n  {name}:\n{SECOND}")
    if variant == "no head start":
        stances.forecast = lambda *_: None
    elif variant == "first line of two":
        turns.SYMPTOM_LEADS_S = math.inf, math.inf, 3.0, 2.0, 1.0
    elif variant == "lead of two, or three":
        support.Tally.carries = lead_of_two
    return parse_policy(text.encode())


def run(variant, scenario, seed):
    script = Script(Workload(seed, duration_s=120, bursts=() if scenario == "ordinary" else (Burst(40),)))
    inventory = parse_inventory(msgspec.json.encode(script.fleet.inventory()))
    cluster, calls = Rehearsal(set_up(variant), inventory, START, ReasonerSettings(error=0.05, seed=seed)), []
    think = cluster._reasoner.think
    cluster._reasoner.think = lambda question: calls.append(question.need) or think(question)
    if scenario == "two down":
        del cluster._replicas["n1"], cluster._replicas["n2"]
    involved = np.zeros(len(script.fleet.names), np.bool_)
    involved[script.series.subject[list(script.bad)]] = involved[[m.subject for m in script.marks]] = True
    feed, pace = Feed(script, involved, 0), script.series.pace
    for step in range(1, round(script.workload.end_s / STEP_S)):
        rows, endings, beats = feed.take(float(pace.beats(step * STEP_S)))
        cluster.time = START + step * STEP_S
        if len(rows):
            cluster.send(parse_lines(feed.render(rows, endings, START + pace.seconds(beats))))
        cluster._step()
    took = [(d.kind, d.time - d.opened) for d in cluster.decisions if d.action]
    gave_up = sum(d.outcome == "escalated" or "against it" in d.reason for d in cluster.decisions)
    return took, len(calls), gave_up


if __name__ == "__main__":
    variants = "second group for drains and throttles", "second group for undos too", "no second group"
    variants += "no head start", "first line of two", "lead of two, or three"
    cells = list(product(("ordinary", "storm", "two down"), variants))
    with ProcessPoolExecutor(4, max_tasks_per_child=1) as pool:
        runs = {(s, v): [pool.submit(run, v, s, seed) for seed in SEEDS] for s, v in cells}
        for (scenario, variant), futures in runs.items():
            took, calls, gave_up = zip(*(future.result() for future in futures), strict=True)
            times = [pair for one in took for pair in one]
            p99 = {
                name: np.percentile([s for kind, s in times if kind.startswith(start)], 99)
                for name, start in (("all", ""), ("rollbacks", "roll"), ("undos", "un"))
            }
            figures = " | ".join(f"{one:.1f}" for one in (*p99.values(), sum(calls) / len(times)))
            print(f"| {scenario} | {variant} | {len(times)} | {figures} | {sum(gave_up)} |", flush=True)
