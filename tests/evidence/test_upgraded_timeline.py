"""A timeline from 0.6.0 stays as it was when the next notice comes."""

import math

import msgspec
import pytest

from galewatch.evidence.deploys.releases import DeployNotice, History, current_release
from galewatch.evidence.deploys.storage.ledger import VersionLedger
from galewatch.evidence.deploys.updates.timeline import arranged
from galewatch_compat.notices import notices_from_0_6_0
from tests.evidence.stage import START, Stage, fleet


@pytest.mark.parametrize("deploys", ["2 3 2?", "2 3 4 2?", "2 3 2? 4", "2 3 2? 3?", "2? 3 4 3?", "2 3 2"])
def test_a_revert_that_only_the_inventory_showed_outlasts_the_upgrade(deploys):
    """A question mark is for a deploy with no notice."""
    old = [{"version": "v1", "ts": -math.inf, "position": 0}]
    for at, one in enumerate(deploys.split(), 1):
        ts = START + 10 * at
        old.append({"version": f"v{one[0]}", "ts": ts, "position": at, "sent_ts": None if "?" in one else ts})
    stage = Stage(inventory=fleet(version=old[-1]["version"]))
    series = stage.observations.histories.series_of("cart")
    observed = {"notices": {series: old}, "time": START + 100}
    notices_from_0_6_0(observed, stage.world)
    history = msgspec.convert(observed["notices"][series], History)
    ledger = msgspec.convert(observed["ledgers"][series], VersionLedger)
    history, _ = arranged((*history, DeployNotice("v9", START + 110, 9, START + 110)), ledger)
    assert [one.version for one in history] == [*(one["version"] for one in old), "v9"]


@pytest.mark.parametrize(
    ("failure", "last_good"),
    [
        ({"version": "v2"}, "v1"),
        ({"came_by": START - 60}, "v1"),
        pytest.param({"came_by": START - 15}, "v2", id="pods that fired after the notice's date"),
    ],
)
def test_a_late_notice_keeps_what_was_found_of_the_instances_that_left_before_the_upgrade(failure, last_good):
    failing = [{"condition": "service_errors", **failure}]
    old = [
        {"version": "v1", "ts": -math.inf, "position": 0},
        {"version": "v2", "ts": START - 100, "position": 1, "sent_ts": START - 100},
        {"version": "v3", "ts": START - 10, "position": 2, "failing": failing},
    ]
    stage = Stage(inventory=fleet(version="v3"))
    observations, histories = stage.observations, stage.observations.histories
    observed = {"notices": {(series := histories.series_of("cart")): old}, "time": START}
    notices_from_0_6_0(observed, stage.world)
    histories.by_series[series] = msgspec.convert(observed["notices"][series], History)
    histories.put(series, msgspec.convert(observed["ledgers"][series], VersionLedger))
    observations.deploys.notice(series, DeployNotice("v3", START - 20, 9, START - 20), 9)
    observations.expire(START + 1, 10)
    assert current_release(observations.notices("cart"), (), 900).last_good == last_good
