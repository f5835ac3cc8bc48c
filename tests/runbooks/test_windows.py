"""Rules that name kinds: `window`, and `hold_down` and `rate` with `actions`."""

from datetime import UTC, datetime

import msgspec
import pytest

from galewatch.errors import InvalidInput
from galewatch.gate import records
from galewatch.policy import windows
from galewatch.policy.schema import Policy
from tests.gate.rig import Rig
from tests.runbooks.site import policy_of

KINDS = """
signals: {hw_errors: {of: host}}
conditions: {bad: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}}
unknown_after_s: 1000000
actions:
  reboot: {target: host, when: [{condition: bad, is: firing}]}
  kick: {target: host, when: [{condition: bad, is: firing}]}
rules:
  it: """


def window(fields):
    return policy_of(KINDS + f"{{type: window, actions: [reboot], {fields}}}").rules["it"]


def rig_with(rule):
    """Its log begins on a Sunday, at 01:46:40 UTC."""
    rig = Rig(f"format: 1\n{KINDS}{rule}".encode())
    rig.fail("h1")
    return rig


def test_a_closing_window_cancels_an_action_that_awaits_approval_and_the_next_offers_it_again():
    rig = rig_with("{type: window, actions: [reboot], forbids: true, from: 01:48, to: 01:50, zone: UTC}")
    rig.record(records.SetMode("reboot", "approve", 100))
    assert rig.vote("reboot", "h1") == ["act"]
    rig.wait(81)
    assert rig.last_act().state == "cancelled"
    rig.wait(60)
    assert not [key for key in rig.pages if "approve" in key]
    rig.wait(60)
    assert rig.vote("reboot", "h1")[-1] == "act"


def open_spans(rule, day, days=2):
    """In UTC. It looks only when the rule says that it may have changed, as the arbiter does."""
    time = datetime.fromisoformat(day).replace(tzinfo=UTC).timestamp()
    end, edges, was_open = time + days * 86_400, [], False
    while time < end:
        if (is_open := windows.allows(rule, time)) != was_open:
            edges.append(datetime.fromtimestamp(time, UTC).strftime("%a %H:%M"))
        was_open, time = is_open, time + windows.unchanged_for_s(rule, time)
    return ", ".join(edges)


@pytest.mark.parametrize(
    ("fields", "saturday", "edges"),
    [
        ("days: [sat], from: 23:00, to: 04:07, zone: Europe/Oslo", "2027-01-09", "Sat 22:00, Sun 03:07"),
        ("days: [sat], from: 23:00, to: 04:00, zone: Europe/Oslo", "2027-03-27", "Sat 22:00, Sun 02:00"),
        ("days: [sun], from: 02:20, to: 04:00, zone: Europe/Oslo", "2027-03-27", "Sun 01:00, Sun 02:00"),
        ("days: [sun], from: 02:10, to: 02:50, zone: Europe/Oslo", "2027-03-27", ""),
        (
            "days: [sun], from: 02:10, to: 02:50, zone: Europe/Oslo",
            "2027-10-30",
            "Sun 00:10, Sun 00:50, Sun 01:10, Sun 01:50",
        ),
        (
            "days: [sun], from: 02:10, to: 03:00, zone: Australia/Lord_Howe",
            "2027-10-02",
            "Sat 15:30, Sat 16:00",
        ),
        ("days: [sun], zone: Asia/Kathmandu", "2027-01-09", "Sat 18:15, Sun 18:15"),
        ("days: [sat], from: 9:00, to: 9:00, zone: UTC", "2027-01-09", "Sat 09:00, Sun 09:00"),
        (
            "days: [sat], from: 9:00, to: 24:00, zone: UTC, forbids: true",
            "2027-01-09",
            "Sat 00:00, Sat 09:00, Sun 00:00",
        ),
    ],
)
def test_a_window_follows_the_wall_clock(fields, saturday, edges):
    assert open_spans(window(fields), saturday) == edges


def test_a_gate_goes_by_the_zone_data_in_the_log():
    policy = policy_of(KINDS + "{type: window, actions: [reboot], days: [sun], zone: Asia/Tokyo}")
    logged = msgspec.msgpack.encode(policy).replace(b"Asia/Tokyo", b"Mars/Tokyo")
    rule = msgspec.msgpack.decode(logged, type=Policy).rules["it"]
    assert open_spans(rule, "2027-01-09") == "Sat 15:00, Sun 15:00"


def test_a_need_waits_for_its_window_and_pages_nobody():
    rig = rig_with("{type: window, actions: [reboot], from: 03:00, to: 04:00, zone: UTC}")
    for _ in range(73):
        rig.wait(60)
    assert rig.outcomes("reboot", "h1") == ["it"]
    assert not [key for key in rig.pages if "reboot" in key]
    rig.wait(21)
    assert rig.vote("reboot", "h1") == ["it", "act"]


def test_a_window_binds_only_the_agent_its_kinds_and_its_targets():
    rig = rig_with("{type: window, actions: [reboot], days: [mon], zone: UTC, select: [id=h1]}")
    rig.fail("h2")
    rig.do("reboot", "h2")
    rig.do("kick", "h1")
    assert rig.vote("reboot", "h1") == ["it"]
    assert rig.request("reboot", "h1").outcome == "act"
    rig.finish()


@pytest.mark.parametrize("has_started", [False, True])
def test_a_window_that_closes_cancels_only_what_has_not_started(has_started):
    rig = rig_with("{type: window, actions: [reboot], from: 01:00, to: 01:47, zone: UTC}")
    rig.record(records.SetMode("reboot", "approve"))
    rig.vote("reboot", "h1")
    rig.record(records.Approve((act := rig.last_act()).id, True))
    if has_started:
        rig.claim(act)
    rig.wait(30)
    rig.claim(act)
    assert (act.state, act.abort) == ("claimed" if has_started else "cancelled", "")


@pytest.mark.parametrize("rule", ["type: hold_down, seconds: 7200", "type: rate, times: 1, per_s: 7200"])
def test_a_rule_counts_and_blocks_only_its_kinds(rule):
    rig = rig_with(f"{{{rule}, actions: [reboot]}}")
    for kind in "kick", "reboot", "kick":
        rig.do(kind, "h1")
        rig.fail("h1")
    rig.wait(7100)
    assert rig.vote("reboot", "h1")[-1] != "act"
    rig.wait(101)
    assert rig.vote("reboot", "h1")[-1] == "act"


@pytest.mark.parametrize(
    ("rule", "place"),
    [
        ("type: window, actions: [reboot]", "zone"),
        ("type: window, actions: [reboot], zone: ../UTC", "it.zone"),
        ("type: window, actions: [reboot], zone: UTC, from: 25:00", "it.from"),
        ("type: window, actions: [reboot], zone: UTC, days: [someday]", "days"),
        ("type: window, actions: [reboot], zone: UTC, select: [role]", "it.select"),
        ("type: window, actions: [reboot], zone: UTC, zone_data: AAAA", "it.zone_data"),
        ("type: window, actions: [nap], zone: UTC", "it.actions"),
        ("type: hold_down, seconds: 1, actions: [nap]", "it.actions"),
        ("type: rate, times: 1, per_s: 1, actions: []", "actions"),
    ],
)
def test_a_rule_that_cannot_work_is_refused(rule, place):
    with pytest.raises(InvalidInput, match=place):
        policy_of(f"{KINDS}{{{rule}}}")
