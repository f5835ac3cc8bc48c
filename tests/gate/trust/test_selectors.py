"""Modes with selectors: the newest order that covers a target now holds."""

import pytest

from galewatch.gate import records
from galewatch.gate.state.controls import MODE_SELECTORS_MAX
from galewatch.gate.view.feed import Feeds
from tests.gate.incidents.racks import POLICY, host_entry
from tests.gate.trust.scene import TrustRig


def test_the_newest_order_that_covers_a_target_holds():
    rig = TrustRig()
    rig.mode("drain", "shadow")
    rig.mode("drain", "live", "rack=a")
    rig.mode("drain", "approve", "team=db", expires_s=50)
    rig.mode("drain", "live", "rack=c")
    rig.ail("hw_errors", "a1", "a5", "b1", "b5", "c1")
    rig.vote_for_all()
    assert rig.fates("drain") == {
        "a1": "approve",
        "a5": "live",
        "b1": "approve",
        "b5": "shadow",
        "c1": "live",
    }
    assert {round(act.approve_by - rig.time) for act in rig.live.values() if act.approve_by} == {50}
    rig.mode("drain", "live", "rack=a")  # The same selector again is now the newest.
    assert rig.fates("drain")["a1"] == "live"
    assert len(rig.gate.memory.controls.mode_selectors["drain"]) == 3
    rig.mode("drain", "shadow")
    assert not rig.live and not rig.gate.memory.controls.mode_selectors


def test_a_target_follows_its_labels():
    rig = TrustRig()
    rig.mode("drain", "shadow", "rack=b")
    rig.ail("hw_errors", "a5", "b5")
    rig.vote_for_all()
    rig.restart()
    rig.patch(hosts=[host_entry("a5", "b"), host_entry("b5", "a")])
    rig.scrape(1)
    rig.run_all()
    assert rig.steps("a5") == ["drain cancelled", "drain shadow"]
    assert rig.steps("b5") == ["drain shadow", "drain done"]


def test_a_worker_that_starts_is_told_of_a_shadow_that_a_selector_made():
    rig = TrustRig()
    rig.mode("drain", "shadow", "rack=b")
    rig.ail("hw_errors", "b5")
    rig.vote_for_all()
    rig.restart()
    told = Feeds(rig.gate.view).open("n1", "s").take()
    assert told.shadow_standings["host:b5"]["drain"].in_force and not told.standings["host:b5"].in_force


def test_a_label_in_doubt_that_would_decide_the_mode_blocks_and_pages():
    rig = TrustRig()
    rig.mode("drain", "shadow", "team=db")
    rig.patch(hosts=[{"id": "a5", "rack": "a", "labels": {"team": "web", "galewatch.io/or/team": "db"}}])
    rig.ail("hw_errors", "a5")
    rig.run_all()
    assert rig.outcomes("drain", "a5") == ["in_doubt"] and "in_doubt drain" in rig.pages


def undo_after(rig, *later):
    """Drains a5, gives the later orders, and returns what becomes of its undo."""
    rig.ail("hw_errors", "a5")
    rig.vote_for_all()
    rig.record(records.Approve(rig.last_act().id, True))
    rig.finish()
    for order in later:
        order()
    rig.cure()
    rig.scrape(1)
    rig.vote_for_all()
    return rig.fates(rig.gate.world.undos["drain"])["a5"]


def with_new_kinds():
    rig = TrustRig(POLICY.replace(b"drain", b"evacuate"))
    assert not rig.configure(POLICY).error
    return rig


@pytest.mark.parametrize("start", [TrustRig, with_new_kinds])
@pytest.mark.parametrize("mode", ["live", "approve"])
def test_an_undo_with_no_order_takes_the_mode_that_a_selector_gave_its_action(start, mode):
    rig = start()
    rig.mode("drain", mode, "rack=a")
    assert undo_after(rig, lambda: rig.mode("drain", "shadow")) == mode


@pytest.mark.parametrize("select", [(), ("team=web",)])
@pytest.mark.parametrize("mode", ["shadow", "live"])
def test_an_undo_keeps_a_mode_that_was_ordered_for_it(select, mode):
    rig = TrustRig()
    rig.mode("undrain", mode, *select)
    rig.mode("drain", "approve", "rack=a")
    assert undo_after(rig) == mode


def test_a_selector_that_came_after_an_action_leaves_its_undo_alone():
    rig = TrustRig()
    assert undo_after(rig, lambda: rig.mode("drain", "shadow", "rack=a")) == "live"


def test_a_renamed_kind_starts_in_shadow_whatever_the_selectors_were():
    rig = TrustRig()
    rig.mode("drain", "live", "rack=a")
    assert undo_after(rig, lambda: rig.configure(POLICY.replace(b"undrain", b"reopen"))) == "shadow"
    rig = TrustRig()
    rig.mode("drain", "live", "rack=a")
    for policy in POLICY.replace(b"drain", b"evacuate"), POLICY:
        assert not rig.configure(policy).error
    rig.ail("hw_errors", "a5")
    rig.vote_for_all()
    assert rig.fates("drain") == {"a5": "shadow"}


def test_a_late_or_blind_order_lifts_no_selector_and_a_scoped_one_is_refused():
    rig = TrustRig()
    seen = rig.head
    rig.mode("drain", "shadow", "rack=a")
    for order in (
        records.SetMode("drain", "live", prefix=seen),
        records.SetMode("drain", "live", select=("team=db",), prefix=seen),
        records.SetMode("drain", "live", select=("team=db",), prefix=rig.head, saw="nothing"),
    ):
        assert rig.record(order).error == "stale"
    scoped = records.SetMode("drain", "shadow", select=("team=db",), scope=(("team=db",),))
    assert rig.record(scoped).error == "forbidden"


def test_selectors_are_limited():
    rig = TrustRig()
    for number in range(MODE_SELECTORS_MAX):
        rig.mode("drain", "live", f"rack=r{number}")
    assert "which is the limit" in rig.record(records.SetMode("drain", "live", select=("rack=a",))).message
    rig.mode("drain", "shadow", "rack=r0")
