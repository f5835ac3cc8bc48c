"""An item that has recovered is still judged by its own series, and by no other."""

import pytest
from msgspec.structs import replace

from galewatch.evidence.event import Event
from galewatch.gate import records
from tests.runbooks.site import policy_of
from tests.runbooks.test_items import CRASHING, MASKS, UNIT, Fleet, text_of

RESTART = f"restart: {{{UNIT}, settles_s: 200}}"
ISOLATES = f"isolate: {{{CRASHING}}}", f"rejoin: {{{CRASHING.replace('firing', 'clear')}, undoes: isolate}}"


class FirstUndoFails(Fleet):
    def _record(self, record):
        fails = isinstance(record, records.Result) and len(self.actions) == 3
        super()._record(replace(record, outcome="failed") if fails else record)


@pytest.mark.parametrize(("last", "outcome"), [({}, "unknown"), ({"web": 0}, "helped")])
def test_a_unit_that_recovers_and_then_vanishes_is_unknown_unless_it_returns(last, outcome):
    site = Fleet(RESTART)
    site.units(10, web=1, db=0)
    site.units(5, web=0, db=0)
    site.units(170, db=0)
    site.units(30, db=0, **last)
    assert site.judged() == [outcome]


def test_an_instance_that_recovers_and_then_falls_silent_is_unknown():
    site = Fleet(f"replace: {{{CRASHING}, settles_s: 150}}")
    site.place(a="h0", b="h2")
    site.pods(10, a=1, b=0)
    site.pods(5, a=0, b=0)
    site.pods(150, b=0)
    assert site.judged() == ["unknown"]


@pytest.mark.parametrize("kinds", [MASKS, ISOLATES])
def test_a_repeated_undo_waits_for_fresh_samples_of_its_own(kinds):
    site = FirstUndoFails(*kinds)
    site.place(a="h0", b="h2")
    report = site.units if kinds is MASKS else site.pods
    report(20, a=1, b=1)
    report(3, a=0, b=1)
    report(10, b=1)
    report(30, b=0)
    assert [one.split()[1] for one in site.did()[2:]] == ["a", "b"]
    report(30, a=0, b=0)
    assert site.did()[4:] == site.did()[2:3]


@pytest.mark.parametrize("kinds", [MASKS, ISOLATES])
def test_one_that_vanished_while_its_undo_was_held_is_undone_only_when_it_returns(kinds):
    site = Fleet(*kinds)
    site.place(a="h1", b="h2")
    report = site.units if kinds is MASKS else site.pods
    report(10, a=1, b=0)
    site.order(records.Hold("host", "h1", True))
    report(10, a=0, b=0)
    report(150, b=0)
    site.order(records.Hold("host", "h1", False))
    report(20, b=0)
    assert len(site.did()) == 1
    assert any(key.startswith("silent under") for key in site.paged())
    report(20, a=0, b=0)
    assert len(site.did()) == 2


def test_a_recovered_unit_is_still_known_after_an_edit():
    site = Fleet(*MASKS)
    site.units(10, web=1, db=0)
    site.order(records.Hold("host", "h1", True))
    site.units(10, web=0, db=0)
    edited = policy_of(text_of(MASKS).replace("above: 0.5", "above: 0.6"))
    site.order(records.Configure(site._gate.world.version, "replay", edited)).raise_if_refused()
    site.order(records.Hold("host", "h1", False))
    site.units(20, web=0, db=0)
    assert site.did() == ["mask web", "unmask web"]


@pytest.mark.parametrize(("back", "undone"), [(["web", "db"], ["unmask web"]), (["db"], [])])
def test_a_unit_is_known_again_when_its_exporter_has_moved(back, undone):
    def report(seconds, pod, **failed):
        for _ in range(seconds):
            site.wait(1)
            for name, value in failed.items():
                labels = {"name": name, "pod": pod}
                site.send([Event(site.time, "failed", host="h1", value=value, labels=labels)])

    site = Fleet(*MASKS)
    report(10, "old", web=1, db=0)
    site.order(records.Hold("host", "h1", True))
    report(10, "old", web=0, db=0)
    report(150, "new", **dict.fromkeys(back, 0))
    site.order(records.Hold("host", "h1", False))
    report(20, "new", **dict.fromkeys(back, 0))
    assert site.did()[1:] == undone


@pytest.mark.parametrize(
    ("queues", "outcome", "undone"), [(["mail", "sms"], "helped", ["unmask mail"]), (["sms"], "unknown", [])]
)
def test_a_services_item_carries_on_in_the_instance_that_replaces_its_own(queues, outcome, undone):
    def report(seconds, instance, **crashes):
        for _ in range(seconds):
            site.wait(1)
            for name, value in crashes.items():
                where = {"service": "cart", "host": "h0", "instance": instance}
                site.send([Event(site.time, "crashes", value=value, labels={"name": name}, **where)])

    site = Fleet(*(one.replace("host", "service").replace("down", "crashing") for one in MASKS))
    site.place(a="h0")
    report(10, "a", mail=1, sms=0)
    site.place(b="h0")
    report(80, "b", **dict.fromkeys(queues, 0))
    assert (site.judged()[0], site.did()[1:]) == (outcome, undone)


def test_a_persons_abort_counts_though_the_recovery_had_begun_one():
    class Slow(Fleet):
        def _record(self, record):
            if isinstance(record, records.Result):
                results.append(record)
            else:
                super()._record(record)

    results, site = [], Slow(*MASKS)
    site.units(10, web=1, db=0)
    site.units(5, web=0, db=0)
    site.order(records.Hold("host", "h1", True))
    site.units(2, web=0, db=0)
    Fleet._record(site, results[0])
    site.units(70, web=0, db=0)
    assert site.judged() == ["unknown"]


@pytest.mark.parametrize(("name", "undone"), [("mail", ["unmask mail"]), ("sms", [])])
def test_a_hosts_item_is_known_again_in_an_instance_that_comes_after_it_was_emptied(name, undone):
    def report(instance, name, value):
        for _ in range(20):
            site.wait(1)
            where = {"service": "cart", "host": "h0", "instance": instance}
            site.send([Event(site.time, "crashes", value=value, labels={"name": name}, **where)])

    site = Fleet(*(one.replace("down,", "crashing, on_more_than: 0,") for one in MASKS))
    site.place(a="h0")
    report("a", "mail", 1)
    site.place(b="h2")
    site.wait(50)
    site.place(c="h0")
    report("c", name, 0)
    assert site.did() == ["mask mail", *undone]
