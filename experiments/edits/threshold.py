"""A deploy soon after a threshold is raised: is the service taken to have been failing already?

It should be if its errors are far above both thresholds, and should not be if they lie between the two.
Commit 627afdc presumes nothing after an edit. From this checkout:

    git worktree add ../plain 627afdc && pip install --no-deps --target ../plain/installed ../plain
    PYTHONPATH=../plain/installed:. python experiments/edits/threshold.py
    PYTHONPATH=src:. python experiments/edits/threshold.py
"""

import random

from tests.replica.test_edits import HOSTS, Story, failures

STORIES, DEPLOY_WITHIN_S = 200, 30.0


def was_failing(errors, interval_s, rng):
    story, hosts = Story(), HOSTS[:3]
    story.errors(errors, hosts)
    story.edit(above=0.1)
    deploy_s = rng.uniform(0, DEPLOY_WITHIN_S)
    for host in hosts:
        if samples := int(deploy_s / interval_s + rng.random()):
            story.send("error_rate", *[errors] * samples, service="s0", host=host)
    story.deploy()
    return bool(failures(story.memory()))


if __name__ == "__main__":
    for interval_s in 1, 2, 10:
        rng = random.Random(interval_s)
        needless = sum(not was_failing(0.5, interval_s, rng) for _ in range(STORIES))
        missed = sum(was_failing(0.07, interval_s, rng) for _ in range(STORIES))
        print(f"a sample every {interval_s} s: {needless} needless and {missed} missed, of {STORIES} each")
