"""Beliefs are the same wherever in the log a worker took them from its gate."""

import random

import pytest

from galewatch.evidence.samples import Samples
from galewatch.evidence.variants import Origin, variant
from galewatch.replica.shares import Dealer, Share
from tests.evidence.stage import Stage
from tests.replica.scribe import Scribe, distance

HOSTS = ["h0", "h1", "h2"]


def tell(log, rng):
    chance, host = rng.random(), rng.choice(HOSTS)
    if chance < 0.15:
        log.say("burn_in", rng.randint(0, 1), host=host)
    elif chance < 0.3:
        log.say("deploy", text=f"d{rng.randrange(4)}", service="s0")
    elif chance < 0.4 and log.head:
        log.retract(rng.choice(["burn_in", "hw_errors"]), rng.randint(1, log.head), log.head, host=host)
    elif chance < 0.7:
        log.say("hw_errors", *[rng.choice([0, 5, 50])] * rng.randint(1, 5), host=host)
    else:
        log.say("error_rate", *[rng.choice([0, 0.5, 0.5])] * 3, service="s0", host=host)


def gist(seen):
    parts = seen.tracks.by_series, seen.facts, seen.histories.by_series
    return [repr(sorted(part.items())) for part in parts]


@pytest.mark.parametrize("seed", range(10))
def test_every_starting_point_ends_in_the_gates_view(seed):
    log, rng, replicas = Scribe(hosts=8), random.Random(seed), []
    for _ in range(40):
        replicas.append(log.replica())
        tell(log, rng)
    assert "[]" not in gist(log.seen)
    for memory in replicas:
        assert gist(log.catch_up(memory).beliefs.seen) == gist(log.seen)
        assert distance(memory, replicas[0]) == 0


def test_a_worker_is_given_only_what_its_groups_read():
    log = Scribe(hosts=8)
    for service in "s0", "s1":
        log.say("deploy", text="v2", service=service)
    seen = log.replica(groups=[log.world.services["s0"].group]).beliefs.seen
    assert list(seen.histories.by_series) == [log.series("deploy", service="s0")]


def test_a_feeder_deals_each_sample_with_its_variant():
    stage, disks = Stage(), [variant(Origin.SCRAPE, {"disk": disk}) for disk in "ab"]
    for disk in *disks, 0:
        stage.hardware(50, variant=disk)
    (piece,) = Dealer(stage.world, [Share(stage.world, "session", ["g"], 0)]).deal(stage.entries).values()
    assert Samples.unpack(piece).variants.tolist() == [*disks, 0]
