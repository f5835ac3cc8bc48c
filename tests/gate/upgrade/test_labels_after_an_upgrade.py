"""A host that fired on plain events whose labels 0.6.0 ignored recovers by the same sender's samples."""

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.gate import checkpoint
from galewatch.gate.history.rows import History
from galewatch.log.entries import Kind
from galewatch.log.ledger.attestations import Attested
from galewatch_compat import reopen
from tests.evidence.facts.test_scopes import DISK, UNSCOPED
from tests.gate.rig import Rig, policy_with
from tests.gate.upgrade.test_reopening import mark_of


@pytest.fixture
def rig():
    return Rig(policy_with() + b"\nscrape_interval_s: 1\n")


def reopened(rig):
    (mark, digest), marked = mark_of(rig.entries), reopen.MarkedRows()
    marked.read([mark])
    reopening = reopen.Reopening(History(), None, marked.between("", digest), digest)
    reopening.refold(rig.entries, Attested())
    rig.gate = reopening.finish()


def state_of(rig):
    series = rig.gate.world.series_named("hw_errors", None, "h1", None)
    return rig.gate.shard.observations.reading(series, "host_faulty", rig.gate.clock.time).state


@pytest.mark.parametrize(("is_from_0_6_0", "state"), [(True, "clear"), (False, "firing")])
def test_a_series_that_fired_after_the_last_seal_gets_its_labels(rig, monkeypatch, is_from_0_6_0, state):
    if is_from_0_6_0:
        monkeypatch.setattr(reopen, "_FORMAT_OF_0_6_0", checkpoint.FORMAT)
    rig.fail("h1")
    reopened(rig)
    rig.fail("h1")
    rig.send("hw_errors", 0, 0, 0, host="h1", labels={"disk": "sda"})
    assert state_of(rig) == state


@pytest.mark.parametrize(("is_drained", "state"), [(False, "clear"), (True, "firing")])
def test_a_healthy_scope_takes_no_debt_on_which_a_drain_rests(rig, monkeypatch, is_drained, state):
    def scrape(value, which):
        for _ in range(4):
            rig.wait(1)
            rows = rig.index().rows([Event(rig.time, "hw_errors", host="h1", value=value)], None, [which])
            rig.append(Kind.EVENTS, pack_frame([rows]))

    monkeypatch.setattr(reopen, "_FORMAT_OF_0_6_0", checkpoint.FORMAT)
    scrape(50, UNSCOPED)
    if is_drained:
        rig.do("drain_host", "h1")
    reopened(rig)
    scrape(0, DISK)
    assert state_of(rig) == state
