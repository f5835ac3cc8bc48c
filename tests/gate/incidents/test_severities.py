"""Whoever a page concerns hears of its most severe cause, however it is shared or grouped."""

import random

import msgspec
import pytest

from galewatch.actuators.receivers.messages import SEVERITIES
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.state.memory import Memory
from galewatch_compat.from_0_10.severities import note_severities_told
from tests.gate.incidents.racks import RACKS, RackRig, host_entry

SIGNALS = {"info": "hw_errors", "critical": "unit_failed"}
POLICY = b"""format: 1
signals: {hw_errors: {of: host}, unit_failed: {of: host}, probe: {of: instance}}
conditions:
  faulty: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}
  down: {signal: unit_failed, fires: {above: 10}, clears: {below: 1}}
actions:
  clean: {target: host, when: [{condition: faulty, is: firing}], stays_in_service: true, severity: info}
  power_off: {target: host, when: [{condition: down, is: firing}], stays_in_service: true, severity: critical}
"""
A = RACKS["a"]


class DutyRig(RackRig):
    """Each team has PagerDuty, where an episode keeps the severity with which it was opened."""

    def __init__(self):
        super().__init__(POLICY)
        self.opened, self.ill = {}, {}
        for team in "db", "web":
            self.receiver(team, f"team={team}")

    def await_approval(self):
        for kind in "clean", "power_off":
            self.record(records.SetMode(kind, "approve", 100_000))
        return self

    def fail(self, severity, *hosts):
        self.ill |= dict.fromkeys(hosts, severity)
        self.ail(SIGNALS[severity], *hosts)
        self.vote_for_all()
        self.pass_time(1)

    def recover(self, host):
        del self.ill[host]
        self.cure(host)

    def pass_time(self, seconds):
        for _ in range(seconds):
            for page in self.gate.memory.pages.listed.values():
                for name in page.incidents.keys() & page.owed:
                    self.opened.setdefault(
                        (name, page.key, page.incidents[name]), page.details.get("severity")
                    )
            self.deliver()
            self.scrape(1)

    def heard(self, team):
        """Returns the highest severity of the episodes that are open there."""
        name, pages = f"receiver.{team}", self.gate.memory.pages.listed.values()
        standing = [page for page in pages if not page.resolved and name in page.receivers]
        severities = [self.opened[name, page.key, page.incidents[name]] for page in standing]
        return min(severities, key=SEVERITIES.index, default=None)


@pytest.mark.parametrize("after_s", [12, 70])
def test_a_critical_approval_is_not_swallowed_by_an_incident_of_low_severity(after_s):
    rig = DutyRig().await_approval()
    rig.fail("info", *A[1:6])
    rig.pass_time(after_s)
    assert (rig.at("web"), rig.heard("web")) == ({"incident 1"}, "info")
    rig.fail("critical", "a7")
    rig.pass_time(2)
    assert (rig.heard("db"), rig.heard("web")) == ("info", "critical")
    rig.fail("critical", "a0")
    rig.pass_time(12)
    assert rig.heard("db") == "critical"


def test_one_more_cause_of_the_same_severity_pages_nobody_again():
    rig = DutyRig().await_approval()
    rig.fail("critical", *A[:6])
    rig.pass_time(70)
    before = dict(rig.opened)
    rig.fail("critical", "a6")
    rig.fail("info", "a7")
    rig.pass_time(15)
    assert rig.opened == before


def test_a_critical_cause_does_not_wait_its_turn_on_a_shared_page():
    """No executor claims anything, so both kinds give the page `unstarted`."""
    rig = DutyRig()
    for host in "a3", "b3", "c3":
        rig.fail("info", host)
        rig.pass_time(65)
    assert (rig.at("web"), rig.heard("web")) == ({"unstarted"}, "info")
    rig.fail("critical", "a4")
    while "a4" not in {source.target for source in rig.gate.memory.pages.sources}:
        rig.pass_time(1)
    rig.pass_time(1)
    assert rig.heard("web") == "critical"


@pytest.mark.parametrize("seed", range(6))
def test_each_team_soon_hears_of_its_most_severe_cause(seed):
    rig, draw = DutyRig().await_approval(), random.Random(seed)
    for _ in range(25):
        host = draw.choice(A + RACKS["b"][:2])
        rig.recover(host) if host in rig.ill else rig.fail(draw.choice(["info"] * 3 + ["critical"]), host)
        if draw.random() < 0.2:
            rig.gate = Gate(rig.gate.checkpoint())
        rig.pass_time(13)
        teams = {host_entry(host)["labels"]["team"] for host, its in rig.ill.items() if its == "critical"}
        assert {rig.heard(team) for team in teams} <= {"critical"}


def test_an_incident_that_0_10_0_paged_is_raised_again_only_for_a_more_severe_cause():
    rig = DutyRig().await_approval()
    rig.fail("info", *A[:6])
    rig.pass_time(15)
    memory = msgspec.msgpack.decode(msgspec.msgpack.encode(rig.gate.memory))
    for told in memory["pages"]["listed"]["incident 1"]["told"].values():
        del told[2:]
    note_severities_told(memory)
    rig.gate.memory.pages = msgspec.msgpack.decode(msgspec.msgpack.encode(memory), type=Memory).pages
    rig.gate, before = Gate(rig.gate.checkpoint()), dict(rig.opened)
    rig.pass_time(3)
    assert rig.opened == before
    rig.fail("critical", "a7")
    rig.pass_time(2)
    assert rig.heard("web") == "critical"
