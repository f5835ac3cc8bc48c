"""What a service runs, and what it can go back to."""

import itertools
import math

import pytest

from galewatch.evidence.deploys.releases import DeployNotice, Release, Rollback, Verdict, current_release
from galewatch.evidence.deploys.updates.timeline import STINTS_MAX as NOTICES_MAX
from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import Origin, variant
from tests.evidence.rationing import limit, neighbours
from tests.evidence.stage import Stage, fleet

FAILING = ("service_errors",)


def versions(release):
    return release.version, release.last_good


def test_the_inventorys_version_is_never_rolled_back():
    stage = Stage()
    stage.deploy("v1")
    assert stage.release() == Release("v1")


@pytest.mark.parametrize("gap_s", [0, 5])
def test_further_notices_of_the_current_version_change_nothing(gap_s):
    stage = Stage()
    stage.deploy("v2")
    first = stage.release()
    stage.errors(0.5, 0.5, 0.5, gap_s=0.01)
    for _ in range(NOTICES_MAX + 4):
        stage.deploy("v2", gap_s=gap_s, ago_s=0 if gap_s else stage.time - first.ts)
    assert (stage.release(), first.last_good) == (first, "v1")
    assert stage.state(condition="service_errors") == "firing"


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_notices_take_their_order_from_their_ts(order):
    stage = Stage()
    for number in order:
        stage.deploy(f"v{number + 2}", gap_s=0, ago_s=30 - number)
    assert versions(stage.release()) == ("v4", "v3")


def test_a_notice_from_a_wrong_clock_counts_as_dated_at_its_arrival_and_only_once():
    stage = Stage()
    early = Event(stage.time + 3600, "deploy", "cart", text="v2")
    stage.append([early])
    stage.deploy("v3")
    stage.time += 1
    stage.append([early])
    assert versions(stage.release()) == ("v3", "v2")


def test_a_persons_revert_is_never_rolled_back():
    stage = Stage()
    stage.deploy("v2")
    stage.deploy("v1")
    assert versions(stage.release()) == ("v1", None)
    stage.deploy("v3")
    assert versions(stage.release()) == ("v3", "v1")


@pytest.mark.parametrize(("wait_s", "last_good", "failing"), [(10, "v1", ()), (1000, "v2", FAILING)])
def test_a_version_that_failed_soon_after_its_deploy_is_not_the_last_good_one(wait_s, last_good, failing):
    stage = Stage()
    stage.deploy("v2")
    stage.time += wait_s
    stage.errors(0.5, 0.5, 0.5)
    stage.deploy("v3")
    assert (stage.release().last_good, stage.release().failing_before) == (last_good, failing)
    assert stage.release().skipped == (("v2",) if last_good == "v1" else ())


@pytest.mark.parametrize(("hosts", "failing"), [(["h0"], ()), (["h0", "h1"], FAILING)])
def test_failing_before_takes_more_than_half_of_the_instances(hosts, failing):
    stage = Stage()
    stage.errors(*[0.5] * 9, hosts=hosts)
    stage.deploy("v2")
    assert (stage.release().failing_before, stage.state(condition="service_errors")) == (failing, "clear")


def test_samples_dated_before_a_deploy_count_against_the_old_version_however_late_they_come():
    stage = Stage()
    stage.deploy("v2")
    stage.errors(0.5, 0.5, 0.5, ago_s=10)
    assert (stage.release().failing_before, stage.state(condition="service_errors")) == (FAILING, "clear")
    assert stage.observations.changed_at(stage.series("deploy")) == stage.head


@pytest.mark.parametrize("count", [3, 5, 30])
def test_errors_that_came_before_a_late_notice_count_against_the_new_version(count):
    stage = Stage()
    stage.errors(0, 0, 0, *[0.5] * count)
    stage.deploy("v2", gap_s=0, ago_s=count - 0.5)
    assert (stage.release().failing_before, stage.state(condition="service_errors")) == ((), "firing")


def test_a_late_notice_still_knows_that_the_old_version_was_failing():
    stage = Stage()
    stage.errors(*[0.5] * 30)
    stage.deploy("v2", gap_s=0, ago_s=20)
    assert stage.release().failing_before == FAILING


def test_after_a_rollback_only_a_later_notice_is_a_new_deploy():
    stage = Stage()
    rollback = Rollback(stage.deploy("v2"), stage.time + 5, "v1")
    stage.deploy("v2", gap_s=10, ago_s=8)
    assert versions(stage.release(rollback)) == ("v1", None)
    again = stage.deploy("v2")
    assert stage.release(rollback) == Release("v2", stage.time, again, "v1", skipped=("v2",))


def test_the_deploy_after_a_rollback_goes_back_to_what_that_restored():
    stage = Stage()
    rollback = Rollback(stage.deploy("v2"), stage.time + 5, "v1")
    stage.deploy("v3", gap_s=10)
    assert versions(stage.release(rollback)) == ("v3", "v1")


def test_a_deploy_made_during_a_rollback_is_what_runs():
    stage = Stage()
    rollback = Rollback(stage.deploy("v2"), stage.time + 5, "v1")
    stage.deploy("v3", gap_s=2)
    assert stage.release(rollback).version == "v3"


@pytest.mark.parametrize("ago_s", [0, 30])
def test_a_notice_dates_a_version_that_the_inventory_learnt_first(ago_s):
    stage = Stage()
    stage.edit(inventory=fleet(version="v2"))
    assert (versions(stage.release()), stage.release().ts) == (("v2", "v1"), -math.inf)
    position = stage.release().position
    stage.deploy("v2", ago_s=ago_s)
    assert stage.release() == Release("v2", stage.time - ago_s, position, "v1")


def test_an_inventory_that_catches_up_or_lags_changes_nothing():
    stage = Stage()
    stage.deploy("v2")
    deployed = stage.release()
    for version in "v1", "v2":
        stage.edit(inventory=fleet(version=version))
        assert stage.release() == deployed
    stage.edit(inventory=fleet(version="v3"))
    assert (stage.release().version, stage.release().ts) == ("v3", -math.inf)


def test_a_deploy_back_to_what_the_inventory_had_before_is_a_persons_rollback():
    stage = Stage()
    stage.edit(inventory=fleet(version="v2"))
    stage.deploy("v1")
    assert versions(stage.release()) == ("v1", None)


def test_the_history_is_bounded():
    stage = Stage()
    for number in range(100):
        stage.deploy(f"v{number}")
    assert (len(stage.observations.notices("cart")), versions(stage.release())) == (
        NOTICES_MAX,
        ("v99", "v98"),
    )


def test_an_empty_version_is_never_gone_back_to():
    stage = Stage(inventory=fleet(version=""))
    stage.deploy("v1")
    assert versions(stage.release()) == ("v1", None)
    stage.deploy("v2")
    assert versions(stage.release()) == ("v2", "v1")


def test_a_version_that_is_too_long_is_never_copied_or_gone_back_to():
    stage = Stage()
    stage.deploy("x" * 1024)
    assert versions(stage.release()) == ("x" * 1024, "v1")
    stage.deploy("x" * 1_000_000)
    assert len(stage.release().version) < 100 and stage.release().last_good == "x" * 1024
    stage.deploy("v3")
    assert versions(stage.release()) == ("v3", None)


def test_a_build_number_may_come_as_the_value():
    stage = Stage()
    stage.send("deploy", 42, service="cart")
    assert versions(stage.release()) == ("42", "v1")


def test_a_version_that_was_rolled_back_is_no_good_though_another_was_deployed_meanwhile():
    notices = [
        DeployNotice("v0", -math.inf, 0),
        DeployNotice("v1", 10, 1, 10),
        DeployNotice("v2", 21, 2, 21, before=Verdict("v1", 10, 21)),
    ]
    assert versions(current_release(notices, [Rollback(1, 22, "v0")], 900)) == ("v2", "v0")


def test_a_step_judges_only_so_many_services_and_first_those_that_fail(monkeypatch):
    limit(monkeypatch, "reviews", 2)
    a, b, c, *_ = services = *neighbours("cart", 4), "cart"
    stage = Stage(inventory=fleet(services=services))
    stage.expire(1)
    for service in services:
        stage.deploy("v2", service)
    stage.errors(0.5, 0.5, 0.5)
    for judged in [a, "cart"], [a, b, c, "cart"], list(services):
        stage.expire()
        assert [one for one in services if stage.observations.notices(one)[-1].before] == judged


@pytest.mark.parametrize(("route", "last_good"), [("health", None), ("pay", "v2")])
def test_bad_samples_too_few_to_fire_are_outweighed_only_by_another_view_of_the_same_series(route, last_good):
    stage, hosts = Stage(), ("h0", "h1", "h2")
    stage.deploy("v2")
    for _ in range(2):
        stage.errors(0.5, hosts=hosts, variant=variant(Origin.SCRAPE, {"route": "pay"}, "a"))
        stage.errors(0, hosts=hosts, variant=variant(Origin.SCRAPE, {"route": route}, "b"))
    stage.deploy("v3")
    stage.errors(0.5, 0.5, 0.5, hosts=hosts, variant=variant(Origin.SCRAPE, {"route": "pay"}, "a"))
    assert versions(stage.release()) == ("v3", last_good)


def test_no_rollback_goes_to_a_failing_version_that_may_have_been_a_fresh_deploy():
    stage, hosts = Stage(), ("h0", "h1", "h2")
    for version, values in ("bad", [0.5]), ("good", [0] * 9), ("bad", [0.5] * 6), ("good", [0.5] * 6):
        stage.deploy(version)
        stage.errors(*values, hosts=hosts)
    assert versions(stage.release()) == ("good", None)
