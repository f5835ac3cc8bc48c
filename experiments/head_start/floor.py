"""The least share of slow decisions that any head start can leave, for several support rules.

    PYTHONPATH=src python experiments/head_start/floor.py

Every replica starts at the first evidence that there is: the first bad sample, or the deploy. Calls are free,
and the system takes no time. Undos and the ends of look-alikes are taken to be always in time.
"""

import math

import numpy as np
from galewatch.fleet.script import RUN, Script
from galewatch.fleet.workload import Workload

DEADLINE_S, REQUIRED, DRAWS, SEEDS = 1.95, 1100, 200, 10
SIGMA = math.log(8 / 2) / 2.326
random = np.random.default_rng(0)


def warnings(seed):
    script = Script(Workload(seed))
    for incident in script.incidents:
        if incident.answer == "act" and incident.due_s <= 120:
            if incident.story == "bad deploy":
                yield True, incident.due_s - incident.start_s
            else:
                yield False, (RUN - 1) * script.series.period[incident.subject]


def late(budgets_s, patient):
    """The chance of no decision in time. `budgets_s` is by incident and by replica."""
    shape = (DRAWS, *budgets_s.shape)
    first, second = random.lognormal(math.log(2), SIGMA, (2, *shape))
    # A replica that has answered goes again at once. Times run up to the deadline, which is 0.
    times = np.concatenate([first - budgets_s, first + second - budgets_s], axis=2)
    right = random.random(times.shape) > 0.05
    order = times.argsort(axis=2)
    in_time, aye = np.take_along_axis(times, order, 2) <= 0, np.take_along_axis(right, order, 2)
    ayes, noes = (in_time & aye).cumsum(2), (in_time & ~aye).cumsum(2)
    backers = (in_time & aye & (order < shape[2])).cumsum(2)
    enough = (backers >= 2) & (ayes > noes) & ((ayes - noes >= 2) | (ayes >= 3) | patient)
    return 1 - enough.any(axis=2).mean(axis=0)


if __name__ == "__main__":
    is_deploy, warning_s = map(
        np.array, zip(*(w for seed in range(SEEDS) for w in warnings(seed)), strict=True)
    )
    five = np.repeat(warning_s[:, None] + DEADLINE_S, 5, axis=1)
    shared = ~is_deploy[:, None]
    options = {"five replicas": five}
    for name, joins_s, under_s in [
        ("a second group at the first bad sample", five, math.inf),
        ("... at the slot", DEADLINE_S, math.inf),
        ("... at the slot, if the warning was under 2 s", DEADLINE_S, 2),
        ("... under 1.5 s", DEADLINE_S, 1.5),
        ("... under 1 s", DEADLINE_S, 1),
        ("... at the second sample, under 1 s", (five + DEADLINE_S) / 2, 1),
    ]:
        second = np.where(shared & (five - DEADLINE_S < under_s), joins_s, 0)
        options[name] = np.concatenate([five, second], axis=1)
    print(
        "| who reasons | a majority of two carries | hosts and tenants | rollbacks | all |\n"
        + "|---" * 5
        + "|"
    )
    for name, budgets_s in options.items():
        for patient in False, True:
            # One incident in ten is too brief to be required.
            share = late(budgets_s, patient) * 0.9 / SEEDS / REQUIRED
            parts = share[~is_deploy].sum(), share[is_deploy].sum(), share.sum()
            print(
                f"| {name} | {'yes' if patient else 'no'} | " + " | ".join(f"{p:.2%}" for p in parts) + " |"
            )
