"""Should a rollback stop waiting for a dependency that is scraped every 30 s? (Bug 232.)

    PYTHONPATH=src:. python experiments/undecidable_deploys/slow_scrape.py

s0 is deployed at a random point between two scrapes of its dependency s1, and fails. Either the deploy is
bad, or s1 has failed and strikes each other dependant with some chance.
"""

from collections import Counter

from galewatch.replica.causes.weighing import weigh
from tests.replica.outages import Scene

RUNS, GIVES_UP_S, LATE_S = 40, 14, 17
"""Times are from the first bad sample, and the third comes 2 s later."""
RULES = {
    "wait for the sample": lambda well: False,
    "give up in time": lambda well: True,
    "give up if three dependants are well": lambda well: well >= 3,
}


def outcomes(seed, others, is_outage):
    """By rule: when the deploy was blamed. A rule that excused it is left out."""
    dependants = range(2, 2 + others)
    scene = Scene({n: [1] for n in (0, *dependants)}, periods=[1, 30] + [1] * 38, seed=seed)
    scene._due[scene.service == 1] = scene.time
    scene.run(31 + seed % 30, step_s=1)
    scene.deploy(0)
    struck = scene.random.uniform(0.05, 0.9)
    scene.fail(0, *[1, *(n for n in dependants if scene.random.random() < struck)] * is_outage)
    blamed = {}
    for second in range(45):
        scene.run(1, step_s=1)
        survey = scene.survey(0)
        if weigh(survey.suspects):
            break
        well = sum(
            one.ratio < 1 for its in survey.suspects if its.cause.name == "s1" for one in its.witnesses
        )
        for name, gives_up in RULES.items():
            if scene.is_due(0) or (second >= GIVES_UP_S and gives_up(well)):
                blamed.setdefault(name, second)
    return blamed


for others in 0, 4, 12:
    wronged = Counter(name for seed in range(RUNS) for name in outcomes(seed, others, True))
    in_time = Counter(
        name for seed in range(RUNS) for name, at in outcomes(seed, others, False).items() if at <= LATE_S
    )
    for name in RULES:
        print(
            f"{others} others, {name}: {wronged[name]} innocent, {RUNS - in_time[name]} late, of {RUNS} each"
        )
