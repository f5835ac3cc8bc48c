"""The file was saved by 0.4.0's fold, after nine events: three bad `hw_errors` of h0, a good one of h1,
`burn_in` on h2, a deploy of v2, and three bad `error_rate`s on h0."""

import math
from pathlib import Path

import msgspec
import pytest

from galewatch.evidence.facts import Fact, Statement
from galewatch.evidence.variants import Origin, variant
from galewatch.migrate.evidence import Recovered, convert
from galewatch.migrate.old_gate.observations import Observed
from tests.evidence.stage import START, Stage, edited

OLD = msgspec.msgpack.decode(Path(__file__).with_name("observed-0.4.0.msgpack").read_bytes(), type=Observed)


def converted(policy=None):
    stage = Stage(policy)
    stage.head = 9
    facts = {stage.series("burn_in", "h2"): Fact((Statement(-math.inf, 5, -math.inf, 1),))}
    stage.seen.restore(convert(stage.world, OLD, stage.time, Recovered({6: ["service_errors"]}, facts)))
    stage.restart()
    return stage


def test_states_facts_and_versions_are_kept():
    stage = converted()
    assert (stage.state(), stage.reading().began, stage.reading().since) == ("firing", 1, 3)
    assert (stage.state("h1"), stage.seen.newest(stage.series(host="h1"))) == ("clear", START)
    assert stage.seen.fact(stage.series("burn_in", "h2")) == 1
    release = stage.release()
    assert (release.version, release.position, release.last_good) == ("v2", 6, "v1")
    assert release.failing_before == ("service_errors",)
    stage.errors(0.03)
    assert stage.state(condition="service_errors") == "firing"


@pytest.mark.parametrize("one", [0, variant(Origin.SCRAPE, {"job": "node"})])
def test_the_next_samples_go_on_from_there_whatever_their_labels(one):
    stage = converted()
    stage.hardware(50, 0, 0, variant=one)
    assert stage.state() == "firing"
    stage.hardware(0, variant=one)
    assert stage.state() == "clear"
    stage.send("burn_in", 0, host="h2")
    assert stage.seen.fact(stage.series("burn_in", "h2")) == 0


def test_a_resolved_alert_does_not_become_a_silent_host():
    stage = converted(edited(("clears: {below: 1}}", "clears: {below: 1}, samples: 1}")))
    stage.time += 3600
    assert (stage.state("h0"), stage.state("h1")) == ("unknown", "clear")
    assert "h1" not in stage.seen.silent_hosts(stage.time)
