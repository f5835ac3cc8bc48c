"""What 0.4.0 and 0.5.0 did not keep of the evidence is read from the log at the upgrade."""

import asyncio
import math

import msgspec
import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.facts.facts import Fact
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.evidence.observations import Observations, Observed
from galewatch.evidence.retraction import Retraction
from galewatch_compat.from_0_5 import recall
from galewatch_compat.notices import notices_from_0_5_0, notices_from_0_6_0
from tests.evidence.facts.test_fact_successors import say
from tests.evidence.stage import Notes, Stage, edited
from tests.evidence.test_upgrade import upgraded

ALL = "h0", "h1", "h2"


def recalled(stage, retractions=(), is_of_0_4_0=False):
    class Log:
        async def entries_at(self, position, count):
            return [one for one in stage.entries if one.last >= position and one.first < position + count][:7]

    recollection = recall.Recollection(stage.observations, retractions, is_of_0_4_0)
    asyncio.run(recall.recall(Log(), recollection, stage.head, ()))


def as_0_4_0_kept_it(stage):
    """Only the last two notices."""
    *_, before, latest = stage.observations.notices("cart")
    kept = [
        [before.version, -math.inf, before.position, None, [], []],
        [latest.version, latest.ts, latest.position, latest.ts, [], []],
    ]
    plain = msgspec.msgpack.decode(stage.saved())
    plain["notices"] = notices_from_0_5_0({stage.series("deploy"): kept}, stage.world)
    notices_from_0_6_0(plain, stage.world)
    stage.observations = Observations(stage.world, Notes())
    stage.observations.restore(msgspec.msgpack.decode(msgspec.msgpack.encode(plain), type=Observed))
    stage.world.version = 1


@pytest.mark.parametrize("is_recent", [False, True])
def test_one_labelled_series_of_a_fact_does_not_end_another(is_recent, monkeypatch):
    stage, (memory, disk) = Stage(), (variant(Origin.ALERT, {"test": one}) for one in ("memory", "disk"))
    stage.append([Event(stage.time, "burn_in", host="h0", value=1)] * 2, [memory, disk])
    stage.hardware(*[0] * 30)
    stage.observations = upgraded(stage)
    monkeypatch.setattr(recall, "EVENTS_AT_ONCE", 10)
    monkeypatch.setattr(recall, "EVENTS_MAX", 100 if is_recent else 10)
    recalled(stage)
    for test, still_holds in (memory, True), (disk, False):
        stage.send("burn_in", 0, host="h0", variant=test)
        assert stage.observations.fact_says(stage.series("burn_in"), 1) == still_holds


@pytest.mark.parametrize("is_recent", [False, True])
def test_a_series_that_0_5_0_dropped_holds_however_long_ago_it_spoke(is_recent, monkeypatch):
    stage = Stage(edited(("format: 1", "format: 1\nresolved_for_s: 0")))
    memory, disk = (variant(Origin.ALERT, {"test": one}) for one in ("memory", "disk"))
    for test in memory, disk:
        stage.append([Event(stage.time, "burn_in", host="h0", value=1)], [test])
    stage.hardware(*[0] * 30)
    stage.observations = upgraded(stage)
    monkeypatch.setattr(recall, "EVENTS_AT_ONCE", 10)
    monkeypatch.setattr(recall, "EVENTS_MAX", 100 if is_recent else 10)
    recalled(stage)
    assert say(stage, "burn_in", 0, memory)
    assert stage.observations.outlived_facts(stage.time + 200) == [stage.series("burn_in")]
    assert not say(stage, "burn_in", 0, disk)


def test_a_fact_that_is_still_scraped_is_in_no_doubt(monkeypatch):
    stage, scraped = Stage(), variant(Origin.SCRAPE, {"test": "memory"})
    stage.send("burn_in", *[1] * 30, host="h0", variant=scraped)
    stage.observations = upgraded(stage)
    monkeypatch.setattr(recall, "EVENTS_AT_ONCE", 2)
    monkeypatch.setattr(recall, "EVENTS_MAX", 2)
    recalled(stage)
    assert not say(stage, "burn_in", 0, scraped)


@pytest.mark.parametrize(("reports", "last_good"), [(False, "v1"), (True, "v2")])
def test_the_log_tells_whether_a_version_under_0_5_0_ever_reported(reports, last_good):
    stage = Stage()
    stage.hardware(0, variant=variant(Origin.SCRAPE, {"a": "b"}))
    stage.errors(0, 0, 0, hosts=ALL)
    stage.deploy("v2")
    stage.errors(*[0] * 3 * reports, hosts=ALL)
    stage.deploy("v3")
    stage.errors(*[0] * 9, hosts=ALL)
    stage.observations = upgraded(stage)
    assert (stage.release().last_good, stage.release().in_doubt) == (None, "v2")
    recalled(stage)
    assert stage.release().last_good == last_good


@pytest.mark.parametrize(
    ("versions", "first_errors", "is_edited", "last_good"),
    [
        (["v2", "v1"], 0, False, None),
        (["v2", "v1"], 0, True, None),
        (["v2", "v2"], 0, False, "v1"),
        (["v2", "v2"], 0.5, False, None),
        (["v2", "v3"], 0, False, "v2"),
    ],
)
def test_the_notices_before_those_that_0_4_0_kept_count(versions, first_errors, is_edited, last_good):
    stage = Stage()
    stage.errors(*[first_errors] * 3, hosts=ALL)
    for version in versions:
        stage.deploy(version)
        stage.errors(0, 0, 0, hosts=ALL)
    as_0_4_0_kept_it(stage)
    stage.world.version += is_edited
    recalled(stage, is_of_0_4_0=True)
    assert stage.release().last_good == last_good


def test_a_deploy_that_may_revert_one_from_before_the_events_read_is_not_rolled_back(monkeypatch):
    stage = Stage()
    for version in "v2", "v1":
        stage.errors(0, 0, 0, hosts=ALL)
        stage.deploy(version)
    as_0_4_0_kept_it(stage)
    monkeypatch.setattr(recall, "EVENTS_AT_ONCE", 5)
    monkeypatch.setattr(recall, "EVENTS_MAX", 5)
    recalled(stage, is_of_0_4_0=True)
    assert (stage.release().last_good, stage.release().in_doubt) == (None, "v2")


@pytest.mark.parametrize("earlier", [None, 1])
def test_a_fact_that_was_retracted_under_0_4_0_is_what_it_was_before(earlier):
    stage = Stage()
    stage.send("burn_in", *[earlier] * bool(earlier), host="h0")
    (at,), series = stage.send("burn_in", 1, host="h0"), stage.series("burn_in")
    stage.observations.facts[series] = (Fact((), (1, at)),)
    recalled(stage, [Retraction([series], at, at)], is_of_0_4_0=True)
    assert (stage.observations.fact(series), stage.observations.fact_in_doubt(series)) == (earlier, False)
