"""Failure is never silent, and one cause is one page."""

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Kind
from tests.cluster import small_inventory


def test_a_rollback_that_did_not_help_pages_after_a_minute(rig):
    for service in "s4", "s20":
        rig.bad_deploy(service, "v2")
        rig.do("rollback_deploy", service, params={"from": "v2", "to": "v1"})
    rig.errors("s20", 0)
    rig.wait(59)
    assert not rig.pages
    rig.wait(2)
    assert [page.summary for page in rig.pages.values()] == ["rollback_deploy of s4 did not help"]
    rig.errors("s4", 0)
    rig.wait(1)
    assert not rig.pages


def test_needs_that_stay_blocked_for_one_cause_share_a_page(rig):
    rig.fail("h0", "h4")
    rig.do("drain_host", "h0")
    rig.do("drain_host", "h4")
    rig.fail("h7", "h8")
    rig.wait(0)
    rig.wait(59)
    assert not rig.pages
    rig.wait(2)
    (page,) = rig.pages.values()
    rig.wait(11)
    (again,) = rig.pages.values()
    assert (page.key, again.number) == ("rack_budget racks", page.number + 1)
    assert again.summary.endswith("(and 1 more)") and again.details["targets"] == "h7, h8"


def test_a_shared_page_names_each_target_that_fell_silent(rig):
    for tenant in "t0", "t1":
        rig.send("quota_used", 2, 2, 2, tenant=tenant)
        rig.do("throttle_tenant", tenant)
    rig.wait(121)
    rig.wait(11)
    assert rig.pages["silent under throttle_tenant"].details["targets"] == "t0, t1"


def test_a_hold_down_or_a_persons_order_pages_nobody(rig):
    rig.record(records.Hold("host", "h5", True))
    rig.fail("h5")
    rig.wait(0)
    rig.wait(100)
    assert (rig.outcomes("drain_host", "h5"), rig.pages) == (["hold"], {})


def test_one_signal_that_goes_dark_pages(rig):
    rig.heal("h1")
    rig.wait(100)
    for number in range(20):
        rig.errors(f"s{number}", 0)
    rig.wait(31)
    assert list(rig.pages) == ["blind hw_errors"]


def test_hosts_that_have_left_are_not_silent(rig):
    for number in range(20, 40):
        rig.heal(f"h{number}")
    rig.configure(inventory=small_inventory(20))
    rig.wait(131)
    assert not rig.pages


def test_a_throttled_tenant_that_stops_reporting_pages(rig):
    rig.send("quota_used", 2, 2, 2, tenant="t1")
    rig.do("throttle_tenant", "t1")
    rig.wait(121)
    assert "t1 has stopped reporting" in rig.pages["silent under throttle_tenant"].summary


def test_a_second_failure_is_a_second_page_and_each_is_kept_until_delivered(rig):
    def refused():
        rig.request("drain_host", "h5", override_hold_down=True)
        rig.claim(act := rig.last_act())
        rig.result(act, "refused")
        return rig.pages["failed drain_host h5"]

    rig.record(records.Paged([(first := refused()).number]))
    second = refused()
    rig.wait(7200)
    assert (rig.pages[first.key].number, rig.pages[first.key].delivered) == (first.number + 1, False)
    rig.record(records.Paged([second.number]))
    rig.wait(2)
    assert not rig.pages


def test_setting_aside_a_report_ends_its_session_and_anything_else_stops_all(rig):
    rig.fail("h5")
    rig.vote("drain_host", "h5", "y")
    rig.take(rig.gate.set_aside(rig.entry(Kind.RECORD, rig.entries[-2].payload)))
    assert rig.vote("drain_host", "h5", " y") == []
    assert rig.vote("drain_host", "h5", "  y") == ["act"]
    rig.fail("h15")
    rig.wait(0)
    rig.take(rig.gate.set_aside(rig.entry(Kind.EVENTS, b"not a frame", 3)))
    rig.gate = Gate(rig.gate.checkpoint())
    rig.wait(0)
    assert (rig.last_act().state, rig.outcomes("drain_host", "h15"), len(rig.pages)) == (
        "cancelled",
        ["stop"],
        2,
    )


def test_a_notice_of_the_restored_version_does_not_hide_that_the_rollback_did_not_help(rig):
    rig.bad_deploy("s4", "v2")
    rig.do("rollback_deploy", "s4", params={"from": "v2", "to": "v1"})
    rig.send("deploy", None, service="s4", text="v1")
    rig.wait(1)
    rig.errors("s4")
    rig.wait(60)
    assert list(rig.pages) == ["no better rollback_deploy"]


def test_a_log_that_was_away_pages_and_stops_nothing(rig):
    rig.wait(600)
    for away_s, keys in (4, []), (6, ["away"]), (1800, ["away"]):
        rig.time, rig.term = rig.time + away_s, rig.term + 1
        rig.wait(0)
        assert list(rig.pages) == keys
    assert f"the 30 minutes before position {rig.head}" in rig.pages["away"].summary
    assert rig.gate.memory.controls.stop is None
