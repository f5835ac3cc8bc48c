"""Evidence that 0.5.0 folded goes on as if this release had folded all of it."""

import random

import msgspec
import numpy as np
import pytest

from galewatch.evidence.frames.resolver import resolved
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.evidence.observations import Observations, Observed
from galewatch_compat.from_0_5.evidence import observed_from_0_5_0
from galewatch_compat.notices import notices_from_0_5_0, notices_from_0_6_0
from galewatch_compat.release_0_5_0.evidence import observations as old_observations
from galewatch_compat.release_0_5_0.evidence import samples as old_samples
from galewatch_compat.release_0_5_0.policy import inventory as old_inventory
from galewatch_compat.release_0_5_0.policy import parse as old_parse
from galewatch_compat.release_0_5_0.policy import world as old_world
from tests.evidence.stage import Notes, Stage, fleet

SDA, SDB = (variant(Origin.SCRAPE, {"disk": disk}, scraper={"instance": "a"}) for disk in ("sda", "sdb"))
READ = [("hw_errors", "host_faulty"), ("error_rate", "service_errors")]


def upgraded(stage):
    """0.5.0 folds the stage's events, whose variants had no families then."""
    inventory = msgspec.json.encode(fleet())
    world = old_world.World.of(
        old_parse.parse_policy(old_parse.default_policy_text()), old_inventory.parse_inventory(inventory)
    )
    old, run = (
        old_observations.Observations(world, Notes()),
        resolved(Samples.read(stage.entries), stage.world),
    )
    assert all(np.array_equal(world.series[name], its) for name, its in stage.world.series.items())
    old.fold(old_samples.Samples(*run.columns, run.spans, run.versions, run.variants & (1 << 48) - 1))
    plain = observed_from_0_5_0(msgspec.msgpack.decode(msgspec.msgpack.encode(old.save())), stage.world)
    plain["notices"] = notices_from_0_5_0(plain["notices"], stage.world)
    notices_from_0_6_0(plain, stage.world)
    new = Observations(stage.world, Notes())
    new.restore(msgspec.msgpack.decode(msgspec.msgpack.encode(plain), type=Observed))
    return new


def go_on(stage, draw, steps):
    for _ in range(steps):
        roll, host, times = draw.random(), f"h{draw.randrange(3)}", draw.randint(1, 5)
        if roll < 0.45:
            stage.hardware(*[draw.choice([0, 5, 50])] * times, host=host, gap_s=0.25)
        elif roll < 0.9:
            stage.errors(*[draw.choice([0, 0.03, 0.5])] * times, hosts=[host], gap_s=0.25)
        elif roll < 0.95:
            stage.deploy(f"v{stage.head + 2}", gap_s=0.25)
        else:
            stage.send("burn_in", draw.randrange(2), host=host, gap_s=0.25)
        yield


def known(stage, observations):
    pairs = [(stage.series(signal, f"h{n}"), name) for signal, name in READ for n in range(3)]
    readings = [observations.reading(*pair, stage.time) for pair in pairs]
    facts = [observations.fact(stage.series("burn_in", f"h{n}")) for n in range(3)]
    return [(r.state, r.run, r.heard, r.state == "firing" and (r.since, r.began)) for r in readings], facts


@pytest.mark.parametrize("seed", range(40))
def test_states_runs_facts_and_when_each_series_was_heard_outlast_the_upgrade(seed):
    stage, draw = Stage(), random.Random(seed)
    list(go_on(stage, draw, 40))
    observations = upgraded(stage)
    assert known(stage, observations) == known(stage, stage.observations)
    folded = len(stage.entries)
    for _ in go_on(stage, draw, 15):
        observations.fold(Samples.read(stage.entries[folded:]))
        folded = len(stage.entries)
        assert known(stage, observations) == known(stage, stage.observations)


def test_a_variant_that_was_firing_is_the_same_series_once_it_comes_with_a_family():
    stage = Stage()
    for one, value in (SDA, 50), (SDB, 0):
        stage.hardware(*[value] * 5, variant=one)
    stage.observations = upgraded(stage)
    stage.hardware(0, 0, 0, variant=SDB)
    assert stage.state() == "firing"
    stage.hardware(*[0] * 9, variant=SDA)
    assert (stage.state(), stage.rows()) == ("clear", 2)
