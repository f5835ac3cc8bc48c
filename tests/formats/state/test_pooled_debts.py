"""0.6.0 kept one row for all of a series' plain samples. The log says which of them owe a healthy run."""

import asyncio

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import PLAIN, Origin, variant
from galewatch.evidence.unlabelled import await_labels
from galewatch.policy.world import Need
from galewatch_compat.from_0_6.pooled_debts import recall_debtors
from tests.evidence.facts.test_scopes import DISK, MEMORY, UNSCOPED
from tests.evidence.stage import Stage
from tests.evidence.test_debts import labelled, scrape
from tests.formats.state.test_pooled_facts import LogOf


def upgraded(*disks, has_log=True):
    """A stage on which these disks of h0 read bad under 0.6.0."""
    stage = Stage()
    stage.hardware(0, 0, host="h1")
    for disk in disks * 3:
        stage.time += 1
        event = Event(stage.time, "hw_errors", host="h0", value=50, labels={"disk": disk} if disk else None)
        stage.append([event], [PLAIN])
    stage.hardware(0, 0, host="h2")
    asyncio.run(recall_debtors(LogOf(stage, has_log), stage.observations))
    await_labels(stage.observations, stage.time)
    stage.restart()
    return stage


@pytest.mark.parametrize("away_s", [0, 200])
@pytest.mark.parametrize("disks", [["sda"], ["sda", "sdc"], ["sdc", "sdd", "sda"]])
def test_each_disk_that_read_bad_pays_its_own_debt(disks, away_s):
    stage = upgraded(*disks)
    stage.expire(after_s=away_s)
    for disk in "sdb", *disks[1:]:
        assert "clear" not in [labelled(stage, **{disk: 0}) for _ in range(5)]
    assert [labelled(stage, **dict.fromkeys(disks, 0)) for _ in range(3)][-1] == "clear"


@pytest.mark.parametrize(("disk", "has_log"), [("", True), ("sda", False)])
def test_no_labelled_series_pays_a_debt_that_the_log_does_not_give_it(disk, has_log):
    stage = upgraded(disk, has_log=has_log)
    assert "clear" not in [labelled(stage, sdb=0) for _ in range(5)]
    stage.expire(after_s=200)
    assert stage.observations.lost_firing(stage.time) == [stage.series()]
    stage.hardware(0, 0, 0)
    assert stage.state() == "clear"


@pytest.mark.parametrize(
    ("stored", "other"), [(PLAIN, variant(Origin.PLAIN, {"disk": "sdb"})), (UNSCOPED, DISK)]
)
@pytest.mark.parametrize("first", [0, 50])
def test_a_series_that_fires_after_the_upgrade_pays_its_own_debt(stored, other, first):
    stage = Stage()
    scrape(stage, {stored: 0}, times=3)
    await_labels(stage.observations, stage.time)
    assert scrape(stage, {stored: 50}, times=3) == "firing"
    scrape(stage, {other: first})
    assert "clear" not in [scrape(stage, {other: 0}) for _ in range(5)]
    assert scrape(stage, {stored: 0, other: 0}, times=3) == "clear"


def drained_on_a_scope(last=50):
    stage = Stage()
    scrape(stage, {UNSCOPED: 50}, times=3)
    scrape(stage, {UNSCOPED: last})
    await_labels(stage.observations, stage.time, [Need("undrain_host", "h0")])
    stage.restart()
    return stage


@pytest.mark.parametrize("away_s", [0, 200])
@pytest.mark.parametrize("first", [0, 5])
def test_a_healthy_scope_does_not_undrain_a_host_for_a_silent_one(first, away_s):
    stage = drained_on_a_scope()
    stage.expire(after_s=away_s)
    scrape(stage, {DISK: first})
    assert "clear" not in [scrape(stage, {DISK: 0}) for _ in range(5)]
    assert "clear" not in [scrape(stage, {DISK: 0}, gap_s=50) for _ in range(5)]
    assert stage.observations.lost_firing(stage.time) == [stage.series()]


@pytest.mark.parametrize(("last", "first"), [(50, 50), (5, 5), (5, 50)])
def test_a_scope_that_recovers_does_not_pay_for_a_silent_one_that_shared_its_row(last, first):
    stage = drained_on_a_scope(last)
    upgraded_at = stage.head
    scrape(stage, {MEMORY: first})
    assert "clear" not in [scrape(stage, {MEMORY: 0}, gap_s=15) for _ in range(20)]
    assert stage.observations.lost_firing(stage.time) == [stage.series()]
    stage.retract([stage.series()], 1, upgraded_at)
    stage.expire()
    assert scrape(stage, {MEMORY: 0}, times=4) == "clear"


def test_a_debt_from_before_the_upgrade_does_not_pass_to_an_exporter_that_begins_long_after():
    """The row has a hash of labels where others have a time, so several are tried."""
    for disk in "sda", "sdb", "sdc", "sdd", "sde", "sdf":
        stage = upgraded(disk)
        labelled(stage, **{disk: 50})
        stage.expire(after_s=1000)
        late = variant(Origin.PLAIN, {"disk": disk}, None, {"instance": "another"})
        assert "clear" not in [scrape(stage, {late: 0}) for _ in range(10)]
