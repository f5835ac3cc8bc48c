"""A survey covers only the targets that have an alert, and tells of those what a whole fold finds itself."""

import random

import msgspec
import numpy as np

from galewatch.evidence import fleet
from galewatch.evidence.conditions.signs_of_life import SignsOfLife
from galewatch.evidence.fleet import SIGN, SLOT, FleetView
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.evidence.observations import Observations, Observed
from galewatch_compat.from_0_9.surveys import name_surveyed_targets
from tests.evidence.stage import Stage

ALERT = variant(Origin.ALERT, {})
HOSTS = "h0", "h1", "h2", "h3"


def as_a_shard(stage):
    """Returns a fold with the same evidence, which goes by surveys."""
    shard = Observations(stage.world, stage.notes, stands_alone=False)
    shard.restore(msgspec.msgpack.decode(stage.saved(), type=Observed))
    return shard


def surveyed(shard):
    return fleet.surveyed(lambda awaited: [shard.survey(awaited)])


def test_a_survey_names_only_the_hosts_that_have_an_alert():
    stage = Stage()
    stage.observations.stands_alone = False
    stage.errors(0, 0)
    stage.hardware(0, host="h2")
    assert surveyed(stage.observations).signs == {}
    stage.hardware(0, host="h3", variant=ALERT)
    stage.errors(1, hosts=["h1"], variant=ALERT)
    for shard in stage.observations, as_a_shard(stage):
        slots = np.frombuffer(surveyed(shard).awaited["host"], SLOT)
        assert list(stage.world.named("host", slots)) == ["h1", "h3"]


def answers_in_a_history(seed):
    """Returns which answers there were for resolved alerts. A shard must give the same as the whole fold."""
    stage, draw, answers = Stage(), random.Random(seed), set()
    reporting = {"h0", "h1"}
    for _ in range(120):
        host = draw.choice(HOSTS[:2])
        if draw.random() < 0.1:
            stage.hardware(draw.choice([0, 0, 1]), host=host, variant=ALERT, gap_s=0)
        if draw.random() < 0.05:
            reporting ^= {host}
        stage.errors(0, hosts=sorted(reporting), gap_s=15)
        stage.expire()
        shard = as_a_shard(stage)
        shard.share(surveyed(shard), stage.time)
        for series in (stage.series(host=host) for host in HOSTS):
            is_unproven = stage.observations.recovery_is_unproven(series, stage.time)
            assert shard.recovery_is_unproven(series, stage.time) == is_unproven
            if stage.observations.reading(series, "host_faulty").resolved_ts > 0:
                answers.add(is_unproven)
    return answers


def test_a_shard_finds_the_same_recoveries_proven_as_a_fold_that_stands_alone():
    assert set().union(*map(answers_in_a_history, range(8))) == {False, True}


def test_the_signs_of_a_survey_by_0_9_0_are_kept():
    stage = Stage()
    signs = np.full(len(stage.world.catalog.hosts), stage.time - 500, SIGN)
    signs[stage.world.targets["host"]["h1"]] = stage.time
    view = {"signs_of_life": {"host": signs.tobytes(), "tenant": b""}}
    name_surveyed_targets({"partition": {"observed": {"view": view}}})
    kept, tables = SignsOfLife(msgspec.convert(view, FleetView), False), stage.observations.tables
    in_touch = [kept.is_in_touch(tables, stage.series(host=host), 0, stage.time) for host in ("h0", "h1")]
    assert in_touch == [False, True]
