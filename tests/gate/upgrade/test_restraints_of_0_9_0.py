"""Up to 0.9.0 there was one stop, and nothing that lasted said who had left under a veto (bug 2701)."""

import pytest

from galewatch.gate import records
from galewatch_compat import steps
from galewatch_compat.from_0_9.restraints import upgrade_restraints
from tests.gate.orders.test_departures import WHOLE_HOST, Pods
from tests.gate.orders.test_each_persons_word import Mounts
from tests.gate.upgrade.test_labels_after_an_upgrade import reopened


def with_one_stop(state):
    controls = state["memory"]["controls"]
    for stop in controls.pop("stops", ()):
        controls["stop"], controls["set_at"]["stop"] = stop, stop.pop("prefix")


@pytest.fixture(autouse=True)
def as_if_of_0_9_0(monkeypatch):
    def upgrade(state):
        with_one_stop(state)
        for target in state["arbiter"]["targets"].values():
            target.pop("deserted", None)
        steps.drop_working_state(state)
        upgrade_restraints(state)

    monkeypatch.setattr(steps, "upgrade", upgrade)


def test_no_sample_ends_an_inherited_veto_and_one_page_says_so():
    rig = Mounts()
    rig.veto("ada", "a")
    rig.veto("bob", "b")
    reopened(rig)
    rig.fill(a=0, b=0)
    page = rig.pages["inherited_vetoes"]
    rig.wait(11)
    assert rig.standing() == {("ada", "a"), ("bob", "b")}
    assert "there are 2" in page.summary
    assert rig.pages == {"inherited_vetoes": page}


def test_a_hold_and_an_expired_approval_stay_as_they_were_and_page_no_veto():
    rig = Mounts()
    rig.record(records.SetMode("seal", "approve", 5))
    rig.fill(a=1)
    assert rig.offer("a")
    rig.wait(6)
    rig.hold("bob")
    reopened(rig)
    rig.wait(1)
    assert [hold.until for hold in rig.gate.memory.controls.all_holds] == ["recovery", "release"]
    assert "inherited_vetoes" not in rig.pages


@pytest.mark.parametrize(("reads_instances", "until"), [(True, "person"), (False, "recovery")])
def test_an_inherited_action_may_have_lost_an_instance_only_if_its_kind_reads_them(reads_instances, until):
    rig = Pods(WHOLE_HOST, params={}) if reads_instances else Mounts(WHOLE_HOST)
    if not reads_instances:
        rig.fill(a=1)
        rig.vote("seal", "spare")
    rig.finish()
    reopened(rig)
    rig.request("unseal", "spare")
    assert [hold.until for hold in rig.gate.memory.controls.all_holds] == [until]


def test_the_stop_keeps_its_author_and_its_prefix(rig):
    rig.record(records.Stop(True, author="ann", reason="migration"))
    stops = rig.gate.memory.controls.stops
    reopened(rig)
    assert rig.gate.memory.controls.stops == stops
    assert rig.record(records.Stop(False, prefix=stops[0].prefix - 1)).error == "stale"
    assert rig.record(records.Stop(False, prefix=stops[0].prefix)).lifted == stops
