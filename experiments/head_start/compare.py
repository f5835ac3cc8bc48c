"""Compares ways of starting to reason early. `journal/head-start.md` discusses the results.

    PYTHONPATH=src python experiments/head_start/compare.py [--scenario storm] [--seeds N] [--why] [NAME ...]

A name is one of `VARIANTS`, or a setting such as `turns.FIRST_LINE=3`. Join several with `+`.
With the source of release 0.1.0 on the path, `shipped` measures that release.
"""

import argparse
import ast
import importlib
import math
import multiprocessing
from collections import Counter

import numpy as np
from trial import Trial

from galewatch.evidence.premises import symptoms_since
from galewatch.policy.parse import default_policy_text
from galewatch.replica.beliefs import foresight

AT_ONCE_S, LATE_S, FAST_PERIOD_S = 0.1, 1.95, 0.25


def _admissible_only(need, seen, time):
    return None if symptoms_since(need, seen, time) is None else 0.0


def _undo_only_when_clear(need, seen, time):
    undoes = seen.world.policy.actions[need.kind].undoes
    return (_admissible_only if undoes else foresight.due_in)(need, seen, time)


VARIANTS = {
    "shipped": {},
    "one-group": {"policy": lambda text: text.replace(b"second_group: true", b"second_group: false")},
    "all-answer-again": {"turns.Turn.answers_again_in": lambda *_: 0},
    "blind-to-look-alikes": {"turns.Outlook.is_explained": False},
    "all-five": {"turns.FIRST_LINE": 5, "turns.CAREFUL_FIRST_LINE": 5},
    "patience-1.7": {"support.PATIENCE_S": 1.7, "slots.PATIENCE_S": 1.7},
    "no-plans": {"stances.Stances._suppose": lambda *_: None},
    "no-deploys": {"foresight.DEPLOY_LEAD_S": 0},
    "every-deploy": {"foresight.DEPLOY_LEAD_S": math.inf},
    "when-admissible": {"stances.due_in": _admissible_only},
    "undo-when-clear": {"stances.due_in": _undo_only_when_clear},
}


def run(name, seed, scenario, correlation, duration_s):
    policy_text = default_policy_text()
    for part in name.split("+"):
        key, _, value = part.partition("=")
        for path, setting in ({key: ast.literal_eval(value)} if value else VARIANTS[part]).items():
            if path == "policy":
                policy_text = setting(policy_text)
                continue
            module, *inner, attribute = path.split(".")
            owner = importlib.import_module(
                f"galewatch.{'gate' if module in ('support', 'slots') else 'replica'}.{module}"
            )
            setattr(getattr(owner, inner[0]) if inner else owner, attribute, setting)
    return Trial(policy_text, seed, scenario, correlation, duration_s).run()


def p99(actions):
    return (
        sorted(action.took_s for action in actions)[math.ceil(len(actions) * 0.99) - 1]
        if actions
        else math.nan
    )


def row(name, results):
    runs, calls, wrong, look_alikes, considered = zip(*results, strict=True)
    actions = [action for one in runs for action in one]
    cells = [
        name,
        len(actions),
        f"{np.mean([action.took_s > LATE_S for action in actions]):.2%}",
        f"{np.mean([action.took_s <= AT_ONCE_S for action in actions]):.0%}",
        f"{np.mean([action.took_s <= AT_ONCE_S for action in actions if action.story != 'undo']):.0%}",
        f"{p99(actions):.1f} ({max(map(p99, runs)):.1f})",
        f"{p99([action for action in actions if action.at_peak]):.1f}",
        f"{p99([a for a in actions if a.period_s <= FAST_PERIOD_S and a.story != 'undo']):.1f}",
        f"{sum(sum(one.values()) for one in calls) / len(actions):.2f}",
        f"{sum(wrong)} of {sum(look_alikes)}",
        sum(considered) // len(runs),
    ]
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def explain(results):
    actions = [action for one, *_ in results for action in one]
    edges = [0, 0.25, 0.5, 1, 2, 4]
    causes = Counter(
        (
            a.story,
            f"period from {max(e for e in edges if e <= a.period_s)} s",
            "split" if a.split else "slow calls",
        )
        for a in actions
        if a.took_s > LATE_S
    )
    for cause, count in sorted(causes.items()):
        print(f"    late: {', '.join(cause)}: {count / len(actions):.3%}")
    for cause, count in sorted(sum((calls for _, calls, *_ in results), Counter()).items()):
        print(f"    calls: {', '.join(cause)}: {count / len(actions):.2f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("names", nargs="*", default=list(VARIANTS))
    parser.add_argument("--seeds", type=int, default=6)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--scenario", choices=["ordinary", "storm", "two-down"], default="ordinary")
    parser.add_argument("--correlation", type=float, default=0)
    parser.add_argument("--duration", type=float, default=120)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--why", action="store_true", help="break late actions and calls down by cause")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    print(
        "| start | actions | over 1.95 s | within 0.1 s | ... but for undos | p99 s (worst run) "
        "| at peak | fast series | calls an action | wrong | cases considered |\n" + "|---" * 11 + "|"
    )
    with multiprocessing.Pool(options.processes, maxtasksperchild=1) as pool:
        jobs = {
            name: pool.starmap_async(
                run, [(name, s, options.scenario, options.correlation, options.duration) for s in seeds], 1
            )
            for name in options.names
        }
        for name, job in jobs.items():
            row(name, job.get())
            if options.why:
                explain(job.get())
