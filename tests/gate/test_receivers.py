"""Which receivers are owed which pages and notices."""

import json

import msgspec
import pytest

from galewatch.actuators.receivers import setting
from galewatch.gate import records
from galewatch.gate.commons.paging import listing, notices, pages
from galewatch.gate.state.page_keys import PageKey
from galewatch_compat.from_0_9.page_keys import type_page_keys
from tests.gate.rig import Rig, refolded, small_inventory
from tests.runbooks import test_outcomes

TEAMS = {"h0": "db", "h1": "web", "h2": "db"}
KEY = "protected drain_host"


class TickingRig(Rig):
    def send(self, *samples, **subject):
        super().send(*samples, **subject)
        self.wait(0)


def upgraded_pages(of_0_9_0):
    type_page_keys({"memory": {"pages": of_0_9_0}, "arbiter": {"targets": {}}})
    return msgspec.msgpack.decode(msgspec.msgpack.encode(of_0_9_0), type=pages.PageState)


def rig_with(protected=False):
    inventory = small_inventory()
    for host in inventory["hosts"]:
        if team := TEAMS.get(host["id"]):
            host |= {"labels": {"team": team, "site": "oslo", "state": "given"}, "protected": protected}
    return TickingRig(inventory=inventory)


def put(rig, name, *where, **fields):
    value = json.dumps({"type": "webhook", "url": "http://r", "where": where} | fields)
    return rig.record(records.Setting(f"receiver.{name}", value))


def take(rig, name, pages=(), notices=(), value=None):
    digest = records.setting_digest(value or rig.gate.memory.controls.setting(f"receiver.{name}"))
    taken = records.Taken(f"receiver.{name}", digest, list(pages), list(notices))
    rig.record(records.Paged([], [taken]))


def to_resolve(rig):
    """The receivers that are owed the resolve of an incident."""
    left_over = rig.gate.memory.pages.leftovers.by_id.values()
    return short(left.opened.receiver for left in left_over if left.due is not None)


def short(names):
    return [name.removeprefix("receiver.") for name in names]


def fail_to_drain(rig, host):
    rig.fail(host)
    rig.vote("drain_host", host)
    rig.claim(act := rig.last_act())
    rig.result(act, "failed")
    return act


def test_a_page_is_for_those_who_match_its_name_kind_and_target():
    rig = rig_with()
    put(rig, "all")
    put(rig, "db", "page=failed", "kind=drain_host", "target=h0", "team=db", "state=")
    put(rig, "web", "team=web")
    put(rig, "approvals", "page=approve")
    put(rig, "chat", gets="notices")
    act = fail_to_drain(rig, "h0")
    page = rig.pages["failed drain_host h0"]
    assert (short(page.owed), page.decision) == (["all", "db"], act.number)
    take(rig, "db", [page.number])
    assert short(rig.pages[page.key].owed) == ["all"]
    assert refolded(rig.entries, lambda: 1) == rig.gate.checkpoint()


@pytest.mark.parametrize(
    ("key", "source", "labels"),
    [
        ("no better drain_host", "target host:h0", "no_better drain_host h0"),
        ("back in service drain_host", "target host:h0", "back_in_service drain_host h0"),
        ("rack_budget racks", "need drain_host\nh0", "rack_budget drain_host h0"),
        ("blocked by c-7", "need drain_host\nh0", "blocked_by drain_host h0"),
        ("deploy too old", "need rollback_deploy\ns1", "deploy rollback_deploy s1"),
        ("lost error_rate", "silence error_rate\ns1", "lost - s1"),
        ("crowded hw_errors", "silence crowded hw_errors\nh0", "crowded - h0"),
        ("blind hw_errors", "silence hw_errors", "blind - -"),
        ("outage dependency s1", "outage dependency\ns1", "outage - s1"),
        ("outage fleet", "outage fleet\nthe whole fleet", "outage - -"),
        ("failed drain_host a host: b", "", "failed drain_host a host: b"),
        ("unstarted", "target host:a host: b", "unstarted - a host: b"),
        ("set aside 7", "stop", "set_aside - -"),
        ("no version", "", "no_version - -"),
    ],
)
def test_each_sort_of_page_has_its_labels_even_if_0_9_0_raised_it(key, source, labels):
    page = {"key": key, "summary": "", "details": {}, "steady": 0.0}
    typed = upgraded_pages({"listed": {key: page}, "sources": {source: [key]} if source else {}})
    about = typed.listed[key].about
    assert about.text == key
    found = rig_with().gate.coordinator.routing.of_page(about, *typed.sources)
    assert " ".join(found.get(name, "-") for name in ("page", "kind", "target")) == labels
    assert found.get("team") == TEAMS.get(found.get("target"))


def test_a_target_that_joins_a_page_tells_its_own_team_at_once():
    rig = rig_with(protected=True)
    for team in "db", "web":
        put(rig, team, f"team={team}")
    rig.fail("h0")
    take(rig, "db", [number := rig.pages[KEY].number])
    rig.fail("h2")
    assert (rig.pages[KEY].number, rig.pages[KEY].owed) == (number, ())
    rig.fail("h1")
    assert "web" in short(rig.pages[KEY].owed)
    assert {"site", "kind", "page"} == rig.pages[KEY].labels.keys() - {"rack"}


def test_an_incident_is_owed_its_resolve_though_the_page_comes_back():
    rig = rig_with(protected=True)
    put(rig, "db", "team=db", type="pagerduty")
    put(rig, "hook")
    state = rig.gate.memory.pages
    rig.fail("h0")
    first = rig.pages[KEY].incidents["receiver.db"]
    take(rig, "db", [rig.pages[KEY].number])
    rig.heal("h0")
    assert to_resolve(rig) == ["db"]
    rig.fail("h0")
    assert (short(rig.pages[KEY].owed), to_resolve(rig)) == (["db", "hook"], ["db"])
    assert rig.pages[KEY].incidents["receiver.db"] > first
    rig.record(records.Paged(leftovers=list(state.leftovers.by_id)))
    assert to_resolve(rig) == []


@pytest.mark.parametrize("leaves", [False, True])
def test_a_teams_incident_ends_with_its_own_last_target(leaves):
    rig = rig_with(protected=True)
    for team in "db", "web":
        put(rig, team, f"team={team}", type="pagerduty")
    rig.patch(hosts=[{"id": "x", "rack": "r0", "protected": True, "labels": {"team": "db"}}])
    for host in "h0", "h1", "x":
        rig.fail(host)
    for team in "db", "web":
        take(rig, team, [rig.pages[KEY].number])
    rig.heal("h0")
    assert to_resolve(rig) == []
    if leaves:
        rig.patch(remove={"hosts": ["x"]})
        rig.wait(0)
    else:
        rig.heal("x")
    assert (short(rig.pages[KEY].receivers), to_resolve(rig)) == (["web"], ["db"])
    rig.fail("h2")
    assert "db" in short(rig.pages[KEY].owed)
    assert refolded(rig.entries, lambda: 1) == rig.gate.checkpoint()


def test_a_resolved_page_is_kept_until_each_receiver_has_it():
    rig = rig_with(protected=True)
    put(rig, "slow")
    rig.fail("h0")
    rig.record(records.Paged([number := rig.pages[KEY].number]))
    rig.heal("h0")
    rig.wait(2 * listing.KEPT_S)
    assert KEY in rig.gate.memory.pages.listed
    take(rig, "slow", [number])
    rig.wait(2)
    assert KEY not in rig.gate.memory.pages.listed


def test_standing_pages_follow_a_receivers_setting():
    rig = rig_with(protected=True)
    rig.fail("h0")
    put(rig, "duty", "team=db", type="pagerduty")
    assert (short(rig.pages[KEY].owed), rig.pages[KEY].labels["team"]) == (["duty"], "db")
    former = rig.gate.memory.controls.setting("receiver.duty")
    put(rig, "duty", "team=db", type="pagerduty", url="http://moved")
    take(rig, "duty", [rig.pages[KEY].number], value=former)
    assert short(rig.pages[KEY].owed) == ["duty"]
    put(rig, "duty", "team=web", type="pagerduty", url="http://moved")
    assert (rig.pages[KEY].receivers, to_resolve(rig)) == ((), ["duty", "duty"])  # At both addresses.
    rig.record(records.Setting("receiver.duty", None))
    assert "receiver.duty" not in rig.gate.memory.controls.settings


def test_a_page_that_overflows_still_reaches_its_team(monkeypatch):
    monkeypatch.setattr(pages, "STANDING_MAX", 0)
    rig = rig_with()
    for team in "db", "web":
        put(rig, team, "page=failed", f"team={team}")
    for host in "h0", "h1":
        rig.gate.coordinator.pages.notify(pages.PageRequest(PageKey("failed", "drain_host", host), "", {}))
    assert short(rig.pages["more failed"].owed) == ["db", "web"]


def test_a_notice_waits_for_each_receiver_that_matches_its_end():
    rig = rig_with()
    waiting = rig.gate.memory.pages.notices
    put(rig, "chat", gets="notices")
    put(rig, "db", "team=db", "state=done", gets="notices")
    put(rig, "failures", "state=failed", gets="notices")
    rig.fail("h0")
    rig.do("drain_host", "h0")
    ((number, notice),) = waiting.items()
    assert (notice.action, short(notice.owed)) == (rig.last_act().id, ["chat", "db"])
    take(rig, "chat", notices=[number])
    assert short(waiting[number].owed) == ["db"]
    rig.record(records.Setting("receiver.db", None))
    assert not waiting


def test_a_notice_says_what_the_action_was_given():
    rig = test_outcomes.rig_with(
        f"restart: {{{test_outcomes.WHEN}, params: {{unit: {{value: web}}, by: {{value: 2}}}}}}"
    )
    put(rig, "chat", gets="notices")
    rig.vote("restart", "h1", params={"unit": "web", "by": 2.0})
    rig.finish()
    (notice,) = rig.gate.memory.pages.notices.values()
    assert notice.summary == "restart of h1: done (by=2, unit=web)"


def test_too_many_waiting_notices_drop_the_oldest_and_page(monkeypatch):
    monkeypatch.setattr(notices, "WAITING_MAX", 1)
    rig = rig_with()
    put(rig, "chat", gets="notices")
    for host in "h0", "h20":
        rig.fail(host)
        rig.do("drain_host", host)
    assert [one.labels["target"] for one in rig.gate.memory.pages.notices.values()] == ["h20"]
    assert "notices dropped receiver.chat" in rig.pages


def test_receivers_have_a_limit():
    rig = rig_with()
    errors = [put(rig, f"r{number}").error for number in range(setting.RECEIVERS_MAX + 1)]
    assert not any(errors[:-1]) and errors[-1] and not put(rig, "r0", "team=db").error


def test_an_incident_remembers_the_settings_that_it_was_sent_under_until_its_resolve_is_taken():
    def left():
        return {setting.parse(one.opened.place).url: one.due is not None for one in by_id.values()}

    rig = rig_with(protected=True)
    by_id = rig.gate.memory.pages.leftovers.by_id
    rig.fail("h0")
    for url in "http://first", "http://second", "http://second", "http://third":
        put(rig, "duty", type="pagerduty", url=url)
    assert left() == {"http://first": False, "http://second": False}
    held = list(by_id)
    take(rig, "duty", [rig.pages[KEY].number])
    rig.heal("h0")
    rig.fail("h0")
    rig.record(records.Paged(leftovers=held))
    assert left() == {"http://first": True, "http://second": True, "http://third": True}
    rig.record(records.Paged(leftovers=list(by_id)))
    assert left() == {}


def test_a_receiver_that_joins_a_page_gets_its_targets_present_labels():
    rig = rig_with(protected=True)
    put(rig, "chat", type="slack")
    rig.fail("h0")
    host = next(one for one in small_inventory()["hosts"] if one["id"] == "h0")
    rig.patch(hosts=[host | {"labels": {"team": "web"}, "protected": True}])
    for name in None, "hook":
        if name:
            put(rig, name)
        for _ in range(15):
            rig.fail("h0")
            rig.wait(1)
    assert rig.pages[KEY].labels["team"] == "web"
