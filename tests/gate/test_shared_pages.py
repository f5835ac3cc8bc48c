"""A page that stands for several targets speaks of those that it has now, to the teams that they have now."""

import msgspec
import pytest

from galewatch.gate.commons.paging import pages
from galewatch.gate.gate import Gate
from tests.gate.rig import refolded
from tests.gate.test_page_floods import Book
from tests.gate.test_receivers import (
    KEY,
    fail_to_drain,
    put,
    rig_with,
    short,
    take,
    to_resolve,
    upgraded_pages,
)


def stay_faulty(rig, *hosts, seconds=80):
    for _ in range(seconds // 10):
        rig.wait(10)
        rig.fail(*hosts)


def named(page):
    return [host for host in ("h0", "h1", "h2") if host in f"{page.summary} {page.details}"]


def relabel(rig, host, protected=True, **labels):
    rig.patch(hosts=[{"id": host, "rack": "r0", "protected": protected, "labels": labels}])
    rig.wait(1)


def test_a_host_that_joins_and_recovers_raises_nothing():
    rig = rig_with(protected=True)
    rig.fail("h1", "h2")
    first = rig.pages[KEY]
    rig.heal("h2")
    stay_faulty(rig, "h1")
    assert rig.pages[KEY] == first and named(first) == ["h1"]


@pytest.mark.parametrize("overflows", [False, True])
def test_a_host_that_joined_before_it_is_still_told_of(monkeypatch, overflows):
    monkeypatch.setattr(pages, "STANDING_MAX", 0 if overflows else 10)
    rig, key = rig_with(protected=True), "more protected" if overflows else KEY
    rig.fail("h0", "h1", "h2")
    first = rig.pages[key]
    rig.heal("h2")
    stay_faulty(rig, "h0", "h1")
    assert rig.pages[key].number > first.number and named(rig.pages[key]) == ["h0", "h1"]
    assert refolded(rig.entries, lambda: 1) == rig.gate.checkpoint()


@pytest.mark.parametrize("is_from_0_8_0", [False, True])
def test_a_page_is_reworded_when_the_host_that_it_names_recovers(is_from_0_8_0):
    rig = rig_with(protected=True)
    stay_faulty(rig, "h1", "h2", seconds=30)
    number = rig.pages[KEY].number
    if is_from_0_8_0:
        sources = {f"need drain_host\n{host}": [KEY] for host in ("h1", "h2")}
        upgraded = upgraded_pages({"sources": sources})
        assert upgraded.sources == rig.gate.memory.pages.sources
        whole = msgspec.msgpack.decode(rig.gate.checkpoint())
        whole["memory"]["pages"]["given"] = upgraded.given
        rig.gate = Gate(msgspec.msgpack.encode(whole))
    rig.heal("h2")
    stay_faulty(rig, "h1")
    assert (rig.pages[KEY].number, named(rig.pages[KEY])) == (number, ["h1"])


def test_a_page_is_raised_within_a_minute_once_all_that_it_told_of_have_recovered(monkeypatch):
    monkeypatch.setattr(pages, "AGAIN_FIRST_S", 3600)
    book = Book()
    for host in "h1", "h2":
        book.give(host, "unstarted")
    book.wait(60)
    assert book.standing["unstarted"].number == 1
    book.give("h1")
    book.wait(1)
    assert book.standing["unstarted"].number == 2


@pytest.mark.parametrize("is_event", [False, True])
def test_a_host_that_moves_to_another_team_takes_its_page_along(is_event):
    rig, key = rig_with(protected=not is_event), "failed drain_host h1" if is_event else KEY
    for team in "db", "web":
        put(rig, team, f"team={team}", type="pagerduty")
    fail_to_drain(rig, "h1") if is_event else rig.fail("h1")
    take(rig, "web", [rig.pages[key].number])
    relabel(rig, "h1", not is_event, team="db")
    page = rig.pages[key]
    assert (short(page.owed), to_resolve(rig), page.labels["team"]) == (["db"], ["web"], "db")
    assert refolded(rig.entries, lambda: 1) == rig.gate.checkpoint()


def test_an_alertmanager_that_does_the_routing_gets_the_new_team_and_no_page_for_a_further_label():
    rig = rig_with(protected=True)
    put(rig, "all", type="alertmanager")
    rig.fail("h1")
    number = rig.pages[KEY].number
    relabel(rig, "h1", team="web", site="oslo", more="yes")
    stay_faulty(rig, "h1")
    assert rig.pages[KEY].number == number
    relabel(rig, "h1", team="db", site="oslo")
    assert rig.pages[KEY].number > number and rig.pages[KEY].labels["team"] == "db"
