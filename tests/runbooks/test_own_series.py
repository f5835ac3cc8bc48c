"""An item is judged and undone on its own series, and on no other's."""

import pytest
from msgspec.structs import replace

from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.items import Items
from galewatch.evidence.premises import Premises
from galewatch.gate import records
from galewatch.policy.inventory import Patch
from galewatch.policy.items import item_of
from galewatch.policy.world import Need
from tests.runbooks.gateway import ROUTES, Gateway
from tests.runbooks.site import SERVICES, policy_of
from tests.runbooks.test_clear_items import ISOLATES
from tests.runbooks.test_items import CRASHING, MASKS, UNIT, Fleet, text_of

UNDONE_ON_SLOW = MASKS[0], MASKS[1].replace("down", "slow")


def crashes(site, seconds, label, instance=None, **by_label):
    for _ in range(seconds):
        site.wait(1)
        for name, value in by_label.items():
            where = {"service": "cart", "host": "h0", "instance": instance or name}
            site.send([Event(site.time, "crashes", value=value, labels={label: name}, **where)])


def test_an_instance_that_joined_before_the_action_is_no_successor():
    site = Fleet(f"replace: {{{CRASHING}, settles_s: 15}}")
    site.place(a="h0", b="h2", c="h4")
    site.pods(10, a=1, b=0)
    site.place(b="h2", c="h4")
    site.pods(20, b=0, c=0)
    assert site.judged() == ["unknown"]


def test_an_item_that_recovers_and_is_absent_from_the_next_instance_is_unknown():
    kind = UNIT.replace("host", "service").replace("down", "crashing")
    site = Fleet(f"restart: {{{kind}, settles_s: 200}}")
    site.place(a="h0")
    crashes(site, 10, "name", "a", mail=1, sms=0)
    crashes(site, 10, "name", "a", mail=0, sms=0)
    site.place(b="h0")
    crashes(site, 200, "name", "b", sms=0)
    assert site.judged() == ["unknown"]


def test_an_instance_that_left_while_firing_is_not_undone_on_the_others_health():
    site = Fleet(*ISOLATES)
    site.place(a="h0", b="h2")
    site.pods(10, a=1, b=0)
    site.place(b="h2")
    site.pods(200, b=0)
    assert site.did() == ["isolate a h0"]
    assert "silent under isolate" in site.paged()


def test_an_unlisted_pod_that_vanished_while_firing_is_not_undone_on_the_others_health():
    site = Fleet(*ISOLATES)
    for second in range(300):
        crashes(site, 1, "pod", b=0, **({"a": 1} if second < 10 else {}))
        site.send([Event(site.time, "crashes", service="cart", host=host, value=0) for host in ("h2", "h4")])
    assert site.did() == ["isolate a h0"]
    assert "silent under isolate" in site.paged()


def test_an_undo_on_another_signal_is_not_taken_on_another_units_series():
    site = Fleet(*UNDONE_ON_SLOW)
    site.units(10, web=1, db=0, slow={"db": 0})
    site.units(200, db=0, slow={"db": 0})
    assert site.did() == ["mask web"]
    assert "silent under mask" in site.paged()


def test_an_unlisted_pod_that_recovers_is_undone_though_other_hosts_never_reported():
    site = Fleet(*ISOLATES)
    crashes(site, 10, "pod", a=1, b=0)
    crashes(site, 200, "pod", a=0, b=0)
    assert site.did() == ["isolate a h0", "rejoin a h0"]


@pytest.mark.parametrize(
    ("then", "outcome"),
    [({"a": 0}, "helped"), ({}, "unknown"), ({"new": 0}, "helped"), ({"new": 1}, "did_not_help")],
)
def test_an_unlisted_pod_is_judged_on_itself_or_else_on_pods_that_came_since(then, outcome):
    site = Fleet(f"replace: {{{CRASHING}, settles_s: 40}}")
    crashes(site, 10, "pod", a=1, b=0)
    crashes(site, 50, "pod", b=0, **then)
    assert site.judged()[0] == outcome


def test_an_instance_that_returns_is_undone_on_its_own_samples_and_not_on_a_successors():
    site = Fleet(*ISOLATES)
    site.place(a="h0", b="h2")
    site.pods(10, a=1, b=0)
    site.place(b="h2", new="h0")
    site.pods(30, b=0, new=0)
    site.place(a="h0", b="h2")
    site.pods(15, b=0)
    site.pods(1, a=1, b=0)
    site.pods(15, b=0)
    assert site.did() == ["isolate a h0"]
    site.pods(20, a=0, b=0)
    assert site.did() == ["isolate a h0", "rejoin a h0"]


@pytest.mark.parametrize(("then", "outcome"), [({"mail": 0, "sms": 1}, "helped"), ({"sms": 0}, "unknown")])
def test_only_a_successors_series_with_the_same_labels_count(then, outcome):
    site = Fleet(f"replace: {{{CRASHING}, params: {{queue: {{label: name}}}}, settles_s: 20}}")
    site.place(a="h0")
    crashes(site, 10, "name", "a", mail=1, sms=0)
    site.place(b="h0")
    crashes(site, 30, "name", "b", **then)
    assert site.judged()[0] == outcome


def test_an_item_that_recovers_is_judged_on_its_series_in_the_next_instance():
    site = Fleet(f"restart: {{{UNIT.replace('host', 'service').replace('down', 'crashing')}, settles_s: 50}}")
    site.place(a="h0")
    crashes(site, 10, "name", "a", mail=1, sms=0)
    crashes(site, 10, "name", "a", mail=0, sms=0)
    site.place(b="h0")
    crashes(site, 50, "name", "b", mail=0, sms=0)
    assert site.judged() == ["helped"]


def test_an_item_that_vanished_from_its_last_instance_is_unknown_though_that_is_a_minority():
    site = Fleet(
        f"restart: {{{UNIT.replace('host', 'service').replace('down', 'crashing')}, settles_s: 200}}"
    )
    site.place(a="h0", b="h0", c="h0")
    for name in "ab":
        crashes(site, 10, "name", name, mail=1, sms=0)
    site.place(b="h0", c="h0")
    for name in "bc" * 11:
        crashes(site, 10, "name", name, sms=0)
    assert site.judged() == ["unknown"]


@pytest.mark.parametrize("labels", [None, {"probe": "ping"}, {"name": "web", "state": "active"}])
def test_an_undo_on_another_signal_is_taken_on_a_series_of_its_unit_or_of_the_whole_host(labels):
    site = Fleet(*UNDONE_ON_SLOW)
    site.units(30, web=1, slow={"db": 0, "mail": 1})
    assert site.did() == ["mask web"]
    site.units(5, web=0)
    site.report("slow", 20, labels=labels, h1=0)
    assert site.did() == ["mask web", "unmask web"]


@pytest.mark.parametrize("route", ROUTES)
def test_each_route_brings_the_labels_of_healthy_series_on_an_undos_other_signal(route):
    gateway = Gateway(text_of(UNDONE_ON_SLOW))
    for _ in range(4):
        gateway.sample(route, "slow", 0, name="web", state="active")
    items = Items(Premises(Need("unmask", "h0"), gateway.observations, gateway.time))
    assert [bool(items.of(item_of({"name": one})).symptoms()) for one in ("web", "db")] == [True, False]


def test_an_undo_on_a_pattern_is_not_taken_on_another_units_lines():
    pattern = "slow: {of: host, metric: log, pattern: killed, within_s: 2}"
    gateway = Gateway(text_of(UNDONE_ON_SLOW).replace("slow: {of: host}", pattern))
    for _ in range(8):
        gateway.log("lines", "well", name="web")
    items = Items(Premises(Need("unmask", "h0"), gateway.observations, gateway.time))
    assert [bool(items.of(item_of({"name": one})).symptoms()) for one in ("web", "db")] == [True, False]


@pytest.mark.parametrize(("failed", "outcome"), [(0, "unknown"), (1, "did_not_help")])
def test_another_units_health_does_not_end_a_second_symptom_that_has_fallen_silent(failed, outcome):
    both = UNIT.replace("}]", "}, {condition: slow, is: firing}]")
    site = Fleet(f"restart: {{{both}, settles_s: 200}}")
    site.report("slow", 5, h1=1)
    site.units(10, web=1)
    site.report("slow", 5, h1=0)
    site.units(150, web=1, slow={"db": 0})
    site.units(50, web=failed, slow={"db": 0})
    assert site.judged() == [outcome]


def test_a_sample_that_only_holds_an_action_back_gives_no_outcome():
    guarded = UNIT.replace("}]", "}, {condition: dire, is: clear}]")
    dire = "conditions:\n  dire: {signal: failed, fires: {above: 5}, clears: {below: 5}}"
    site = Fleet(text=text_of([f"restart: {{{guarded}, settles_s: 20}}"]).replace("conditions:", dire))
    site.units(10, web=1)
    site.report("failed", 150, labels={"device": "sda"}, h1=9)
    assert site.judged() == ["unknown"]


@pytest.mark.parametrize(
    ("relapse", "undone"), [({"db": 1}, ["mask db", "unmask db"]), ({"web": 1}, ["unmask web"])]
)
def test_a_veto_of_an_undo_ends_only_when_its_own_unit_fails_again(relapse, undone):
    site = Fleet(*MASKS)
    site.order(records.SetMode("unmask", "approve", 600))
    site.units(10, web=1, db=0)
    site.units(10, web=0, db=0)
    site.order(records.Approve(list(site.actions.values())[-1].id, False)).raise_if_refused()
    site.order(records.SetMode("unmask", "live"))
    site.units(4, **relapse)
    site.units(30, web=0, db=0)
    assert site.did()[1:] == undone


def test_other_units_health_in_a_new_instance_ends_no_veto():
    site = Fleet(*(one.replace("down,", "crashing, on_more_than: 0,") for one in MASKS))
    site.order(records.Change(records.pack_patch(Patch(services=[replace(SERVICES[1], hosts=("h4",))]))))
    site.place(a="h0")
    crashes(site, 10, "name", "a", mail=1)
    site.act("unmask", "h0", unit="mail")
    site.place(b="h0")
    crashes(site, 30, "name", "b", sms=0)
    crashes(site, 20, "name", "b", mail=1)
    assert site.did() == ["mask mail", "unmask mail"]


@pytest.mark.parametrize(
    ("later", "paged"),
    [
        ({"web": 1, "db": 1}, []),
        ({"web": 0.5, "db": 1}, ["unsettled under mask"]),
        ({"db": 1}, ["silent under mask", "unsettled under mask"]),
    ],
)
def test_after_an_edit_of_its_signal_an_item_is_silent_only_once_its_own_samples_stop(later, paged):
    site = Fleet(*MASKS)
    site.units(10, web=1, db=0)
    text = text_of(MASKS).replace("failed: {of: host", 'failed: {where: ["name!=x"], of: host')
    site.order(records.Configure(site._gate.world.version, "replay", policy_of(text))).raise_if_refused()
    site.series = SeriesIndex(site._gate.world.catalog, site._gate.world.policy.signals)
    site.units(150, **later)
    assert [key for key in site.paged() if " under " in key] == paged
