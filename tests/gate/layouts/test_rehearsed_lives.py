"""Lives under random policies, with real replicas, go the same way in every layout and across its restarts.

`GALEWATCH_LIFE_SEEDS=100-400` runs those seeds at full length, each with its own mix of options.
"""

import os
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from galewatch.gate.gate import Gate
from galewatch.policy.world import World
from galewatch_lab.check.policy import REFERENCE, Kind, Premise
from tests.check.rehearsed import encode, options_for, parse_inventory, parse_policy, rehearse
from tests.check.test_stories import Story
from tests.gate.layouts.test_teams import check_life

SEEDS = range(*map(int, os.environ.get("GALEWATCH_LIFE_SEEDS", "0-0").split("-")))
EXTRAS = "rivals", "teams", "waits", "retries", "incidents"
LIVES = [(seed, 400, options_for(seed, ["mixed", EXTRAS[seed % len(EXTRAS)]])) for seed in SEEDS] or [
    (100, 400, ["rivals"]),
    (3, 100, ["instances", "items", "holds", "incidents"]),
    (5, 100, ["ladders", "pools", "teams", "waits"]),
]


def life_of(rehearsal):
    run = rehearsal.run
    world = World.of(parse_policy(encode(run.policy)), parse_inventory(encode(run.inventory)))
    return SimpleNamespace(founded=Gate(world=world).checkpoint(), entries=rehearsal.entries)


@pytest.mark.parametrize(("seed", "seconds", "options"), LIVES)
def test_a_random_life_is_the_same_in_every_layout(seed, seconds, options):
    check_life(life_of(rehearse(seed, seconds, **dict.fromkeys(options, True))), Random(seed))


@pytest.mark.parametrize("deciders", [1, 3, 8])
def test_a_redeploy_voids_a_hosts_symptom_whichever_decider_has_the_rollback(deciders):
    """Two bad samples precede the redeploy, and one follows it. The layout changes after the rollback."""
    reboot = Kind("host", [Premise("service_errors", "firing")])
    story = Story(replace(REFERENCE, actions=REFERENCE.actions | {"reboot": reboot}, rules={}))
    story.deploy("v2")
    story.errors(0.1)
    story.until("rollback_deploy", "done")
    story.errors(0.0)
    story.wait(120)
    sealed_at, decided = len(story.entries), len(story.decisions)
    story.errors(0.0)
    story.errors(0.1, 2)
    story.deploy("v2")
    story.errors(0.1, 1)
    story.wait(10)
    assert story.decisions[decided:] == []
    before = Gate(life_of(story).founded, deciders=2)
    before.apply(story.entries[:sealed_at])
    after = Gate(before.checkpoint(), shards=2, deciders=deciders)
    assert after.apply(story.entries[sealed_at:]).decisions == []
