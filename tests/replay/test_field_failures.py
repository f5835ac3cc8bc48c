"""Failures that other remediation systems have had, and that need no real process to reproduce.

The numbers are those of the table in docs/testing.md. The rest are in tests/system.
"""

import math

import msgspec
import pytest

from galewatch.backtest.rehearsal import UNERRING, Rehearsal
from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.event import Event
from galewatch.gate.records import Hold, Request
from galewatch.policy.inventory import Inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from tests.cluster import small_inventory

START = 1_800_000_000.0
BAD, GOOD = 50, 0


class Fleet(Rehearsal):
    def __init__(self, hosts=40, more_rules="", reasoner=UNERRING):
        policy = parse_policy(default_policy_text() + more_rules.encode())
        super().__init__(policy, msgspec.convert(small_inventory(hosts), Inventory), START, reasoner)

    def wait(self, seconds):
        self.run_until(self.time + seconds)

    def hosts_report(self, values, seconds=30):
        """Each host sends its value every 10 s."""
        for _ in range(seconds // 10):
            self.send(
                [Event(self.time, "hw_errors", host=host, value=value) for host, value in values.items()]
            )
            self.wait(10)

    def s0_reports(self, value, seconds=30):
        for _ in range(seconds // 10):
            self.send([Event(self.time, "error_rate", "s0", f"h{n}", value=value) for n in range(3)])
            self.wait(10)

    def deploy(self, version):
        self.send([Event(self.time, "deploy", "s0", text=version)])

    def request(self, kind, target):
        return self.order(Request(kind, target, self.position, author="ada"))

    @property
    def taken(self):
        return [(act.kind, act.target, act.state) for act in self.actions.values()]

    @property
    def blocked(self):
        return [(d.subject, d.rule) for d in self.decisions if d.outcome == "blocked"]


def test_5_two_groups_cannot_both_spend_a_budget_of_one():
    fleet = Fleet(hosts=15)
    fleet.hosts_report({"h10": BAD, "h13": BAD}, 120)
    (drain,), (refusal,) = ([d for d in fleet.decisions if d.outcome == o] for o in ("act", "blocked"))
    assert drain.slot.split("/")[0] != refusal.slot.split("/")[0]
    assert (refusal.rule, refusal.reason) == ("rack_budget", "rack r1 has 1 under drain_host, and allows 1")
    assert len(fleet.actions) == 1


def test_6_an_override_during_slow_reasoning_stops_the_drain_and_says_why():
    fleet = Fleet(reasoner=ReasonerSettings(median_s=8, p99_s=8, error=0))
    fleet.send([Event(fleet.time - ago, "hw_errors", host="h1", value=BAD) for ago in (2, 1, 0)])
    fleet.wait(7)
    fleet.order(Hold("host", "h1", True, author="ada"))
    fleet.hosts_report({"h1": BAD}, 300)
    (decision,) = fleet.decisions
    assert decision.time - decision.opened > 6
    assert (decision.outcome, decision.reason, fleet.taken) == ("blocked", "ada put a hold on h1", [])


def test_7_a_person_s_drain_of_a_healthy_host_is_never_undone():
    fleet = Fleet()
    fleet.request("drain_host", "h1")
    for value in GOOD, BAD, GOOD:
        fleet.hosts_report({"h1": value, "h11": value}, 600)
    assert fleet.taken == [
        ("drain_host", "h1", "done"),
        ("drain_host", "h11", "done"),
        ("undrain_host", "h11", "done"),
    ]


def test_8_a_controller_that_restores_the_bad_version_gets_a_page_and_no_fight():
    fleet = Fleet(more_rules="  no_fights: {type: rate, times: 1, per_s: 3600, same_params: true}\n")
    fleet.s0_reports(0)
    for _ in range(3):
        fleet.deploy("v2")
        fleet.s0_reports(0.5, 40)
        fleet.s0_reports(0.5 if fleet.blocked else 0, 80)
    assert [act.params for act in fleet.actions.values()] == [{"from": "v2", "to": "v1"}]
    assert set(fleet.blocked) == {("s0", "no_fights")}
    assert [page.key for page in fleet.pages] == ["no_fights rollback_deploy s0"]


def test_8_a_bad_version_that_is_back_before_the_service_recovers_gets_a_page_and_no_fight():
    fleet = Fleet()
    fleet.s0_reports(0)
    for _ in range(3):
        fleet.deploy("v2")
        fleet.s0_reports(0.5, 120)
    assert [act.params for act in fleet.actions.values()] == [{"from": "v2", "to": "v1"}]
    # Once a minute after the rollback, and once when the version that was put back has failed in its turn.
    assert [page.summary for page in fleet.pages] == [
        "rollback_deploy of s0 did not help",
        "The deploy of v2 to s0 is failing, and is not rolled back: the old version is no better",
    ]


def test_10_a_host_that_goes_silent_and_comes_back_unwell_is_one_incident():
    fleet = Fleet()
    others = {f"h{n}": GOOD for n in range(10, 40)}
    fleet.hosts_report({"h1": BAD, **others}, 60)
    fleet.hosts_report(others, 300)
    fleet.hosts_report({"h1": BAD, **others}, 60)
    assert fleet.taken == [("drain_host", "h1", "done")]
    fleet.hosts_report({"h1": GOOD, **others}, 60)
    assert [(d.kind, d.outcome) for d in fleet.decisions] == [("drain_host", "act"), ("undrain_host", "act")]


def test_11_an_alarm_on_three_hosts_in_four_stays_within_the_cap_and_pages_once():
    fleet = Fleet(hosts=200)
    fleet.hosts_report({f"h{n}": BAD if n % 4 else GOOD for n in range(200)}, 600)
    assert len(fleet.taken) == 30
    assert len({d.slot.split("/")[0] for d in fleet.decisions if d.action}) > 1
    assert len({host for host, _ in fleet.blocked} - {host for _, host, _ in fleet.taken}) == 120
    assert [page.key for page in fleet.pages] == ["fleet_budget the fleet"]


@pytest.mark.parametrize("target", ["", " ", "*", "h*", ".*", "all", "h1,h2"])
def test_12_a_target_that_is_not_one_host_is_refused(target):
    fleet = Fleet()
    assert fleet.request("drain_host", target).message == f"target: the inventory has no host {target!r}"
    fleet.hosts_report({target: BAD, None: BAD}, 60)
    assert fleet.decisions == []


def test_13_a_zone_that_stops_reporting_is_paged_and_not_drained():
    fleet = Fleet()
    everyone = {f"h{n}": GOOD for n in range(40)}
    fleet.hosts_report(everyone)
    # Two bad samples before the silence and one after are not three in a row.
    fleet.hosts_report(everyone | {"h1": BAD}, 20)
    fleet.hosts_report({f"h{n}": GOOD for n in range(10, 40)}, 600)
    fleet.hosts_report(everyone | {"h1": BAD}, 10)
    fleet.wait(30)
    assert [page.summary for page in fleet.pages] == [
        "10 of 40 series of hw_errors have stopped reporting, and support no action"
    ]
    assert fleet.decisions == []


@pytest.mark.parametrize("value", [None, math.nan, 0, "no samples"])
def test_14_a_deploy_with_no_traffic_is_not_rolled_back(value):
    fleet = Fleet()
    fleet.s0_reports(0)
    fleet.s0_reports(0.5, 20)
    fleet.deploy("v2")
    fleet.wait(600) if value == "no samples" else fleet.s0_reports(value, 600)
    assert fleet.decisions == []
    fleet.s0_reports(0.5, 60)
    assert fleet.taken == [("rollback_deploy", "s0", "done")]
