"""Reasons and counts that mislead whoever reads them."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from galewatch.errors import Refusal
from galewatch.gate import records
from galewatch.gateway.api import controls
from tests.gate.incidents.racks import RACKS, RackRig
from tests.gate.rig import Rig
from tests.known_bugs.staging import given, with_control

A = RACKS["a"]


@with_control("age_s", 0, 20, "5071: samples that are held back count as a symptom that has ended")
def test_5071_a_late_sender_is_not_given_as_the_end_of_its_fault(age_s):
    rig = Rig()
    rig.fail("h1")
    given(rig.vote("drain_host", "h1") == ["act"])
    rig.wait(25)
    rig.send("hw_errors", 50, 50, 50, host="h1", age_s=age_s)
    rig.wait(0.01)
    rig.claim(action := rig.last_act())
    assert "premises no longer hold" not in action.note


@with_control("state", "cancelled", "failed", "5095: only a cancelled action's note is given")
def test_5095_an_order_that_comes_too_late_says_what_became_of_its_action(monkeypatch, state):
    action = SimpleNamespace(state=state, note="no pod was evicted")
    monkeypatch.setattr(controls, "subject_of_action", mock.AsyncMock())
    monkeypatch.setattr(controls, "read_action", mock.AsyncMock(return_value=action))
    monkeypatch.setattr(controls, "obey", mock.AsyncMock(side_effect=Refusal("conflict", "too late")))
    with pytest.raises(Refusal, match="too late") as refusal:
        asyncio.run(controls._obey_on_action(mock.MagicMock(), records.Approve("a1", False)))
    assert action.note in str(refusal.value)


@with_control("mode", "live", "approve", "5095: a budget's reason counts whatever has a place")
def test_5095_a_budget_says_that_hosts_are_under_a_drain_only_if_they_are(mode):
    rig = RackRig()
    rig.record(records.SetMode("drain", mode))
    rig.ail("hw_errors", *A)
    rig.run_all()
    (reason,) = {one.reason for one in rig.decisions if one.rule == "rack_budget"}
    assert ("has 4 under drain," in reason) == (rig.incidents()[0].acted == 4)


@with_control("outcome", "done", "failed", "5095: a drain that was left half done is in two counts")
def test_5095_an_incidents_counts_add_up_to_no_more_than_its_hosts(outcome):
    rig = RackRig()
    rig.ail("hw_errors", *A)
    rig.run_all(outcome)
    rig.scrape(1)
    (shown,) = rig.incidents()
    given(shown.failing == len(A))
    counts = shown.acted_by_kind, shown.awaiting_by_kind, shown.halted_by_kind, shown.blocked
    assert sum(sum(one.values()) for one in counts) <= shown.failing, counts
