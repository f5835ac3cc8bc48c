"""The kept counts of which hosts are heard say what a look at every row would."""

import math
import random
from collections import Counter

import numpy as np
import pytest

from galewatch.evidence.conditions import silence
from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import ENDED, Origin, variant
from tests.evidence.stage import Stage, edited, fleet

HOSTS = 200
"""They fill several blocks of slots, so that one may be passed over while another is read."""
SCRAPED, ALERT = variant(Origin.SCRAPE, {"job": "node"}), variant(Origin.ALERT, {"alertname": "Broken"})


def from_every_row(stage, time):
    tables, world = stage.observations.tables, stage.world
    newest = np.full(len(world.catalog.hosts), -math.inf)
    for signal in "hw_errors", "error_rate", "latency_ms":
        slots = world.topology.live(of := world.policy.signals[signal].of)
        hosts = slots if of == "host" else world.catalog.instances["host"][slots]
        np.maximum.at(newest, hosts, tables.any_of(signal).sampled(slots, silence.LONG_AGO))
    is_heard = newest + world.policy.unknown_after_s >= time
    return is_heard.tolist(), (~is_heard & (newest > -math.inf)).tolist()


@pytest.mark.parametrize("seed", range(8))
def test_the_counts_follow_samples_ends_moves_and_time(seed):
    rng, found = random.Random(seed), Counter()
    names = [f"h{number}" for number in rng.sample(range(HOSTS), 6)]
    stage = Stage(inventory=fleet(HOSTS, on=(on := names[:3])))
    for _ in range(400):
        host, value = rng.choice(names), rng.choice([0, 0, 0, 50])
        match rng.choices(
            ["own", "instance", "end", "alert", "old", "move", "edit", ""], [9, 9, 2, 1, 1, 1, 0.1, 9]
        ):
            case ["own"]:
                stage.hardware(*[value] * rng.randint(1, 5), host=host, gap_s=0.1, variant=SCRAPED)
            case ["instance"]:
                stage.send(rng.choice(["error_rate", "latency_ms"]), 0, service="cart", host=rng.choice(on))
            case ["end"]:
                stage.append([Event(stage.time, "hw_errors", host=host)], [SCRAPED | ENDED])
            case ["alert"] if seed % 2:  # A block with an alert is read at every look.
                stage.hardware(value, host=host, variant=ALERT)
            case ["old"]:
                stage.hardware(0, host=host, ago_s=500, variant=SCRAPED)
            case ["move"]:
                stage.edit(inventory=fleet(HOSTS, on=(on := rng.sample(names, 3))))
            case ["edit"]:
                stage.edit(edited(("unknown_after_s: 120", f"unknown_after_s: {rng.choice([60, 120])}")))
        stage.expire(rng.choice([0.5, 0.5, 1, 5, 30]))
        if rng.random() < 0.8:
            is_heard, is_silent = silence.hosts_heard(stage.observations.tables, stage.time + 1)
            assert (is_heard.tolist(), is_silent.tolist()) == from_every_row(stage, stage.time + 1)
            found.update(heard=is_heard.sum(), silent=is_silent.sum())
    assert min(found["heard"], found["silent"]) > 100
