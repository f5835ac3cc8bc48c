"""Items that are judged, or undone, on series that are not their own."""

from galewatch.evidence.event import Event
from tests.known_bugs.test_what_fixes_left import still_open
from tests.runbooks.test_clear_items import ISOLATES
from tests.runbooks.test_items import CRASHING, MASKS, UNIT, Fleet


def crashes(site, seconds, label, instance=None, **by_label):
    for _ in range(seconds):
        site.wait(1)
        for name, value in by_label.items():
            where = {"service": "cart", "host": "h0", "instance": instance or name}
            site.send([Event(site.time, "crashes", value=value, labels={label: name}, **where)])


@still_open("bug 830: a successor is told by its first sample, and not by when it joined")
def test_830_an_instance_that_joined_before_the_action_is_no_successor():
    site = Fleet(f"replace: {{{CRASHING}, settles_s: 15}}")
    site.place(a="h0", b="h2", c="h4")
    site.pods(10, a=1, b=0)
    site.place(b="h2", c="h4")
    site.pods(20, b=0, c=0)
    assert site.judged() == ["unknown"]


@still_open("bug 881: a recovered item's labels leave with its instance")
def test_881_an_item_that_recovers_and_is_absent_from_the_next_instance_is_unknown():
    kind = UNIT.replace("host", "service").replace("down", "crashing")
    site = Fleet(f"restart: {{{kind}, settles_s: 200}}")
    site.place(a="h0")
    crashes(site, 10, "name", "a", mail=1, sms=0)
    crashes(site, 10, "name", "a", mail=0, sms=0)
    site.place(b="h0")
    crashes(site, 200, "name", "b", sms=0)
    assert site.judged() == ["unknown"]


@still_open("bug 882: an instance with no level of its own gets that of the healthy ones")
def test_882_an_instance_that_left_while_firing_is_not_undone_on_the_others_health():
    site = Fleet(*ISOLATES)
    site.place(a="h0", b="h2")
    site.pods(10, a=1, b=0)
    site.place(b="h2")
    site.pods(200, b=0)
    assert site.did() == ["isolate a h0"]


@still_open("bug 882: an instance with no level of its own gets that of the healthy ones")
def test_882_an_unlisted_pod_that_vanished_while_firing_is_not_undone_on_the_others_health():
    site = Fleet(*ISOLATES)
    for second in range(300):
        crashes(site, 1, "pod", b=0, **({"a": 1} if second < 10 else {}))
        site.send([Event(site.time, "crashes", service="cart", host=host, value=0) for host in ("h2", "h4")])
    assert site.did() == ["isolate a h0"]


@still_open("bug 883: healthy samples bring no labels, so another unit's series passes for the host's")
def test_883_an_undo_on_another_signal_is_not_taken_on_another_units_series():
    site = Fleet(MASKS[0], MASKS[1].replace("down", "slow"))
    site.units(10, web=1, db=0, slow={"db": 0})
    site.units(200, db=0, slow={"db": 0})
    assert site.did() == ["mask web"]


@still_open("bug 884: an unlisted pod that has recovered is read off the whole service")
def test_884_an_unlisted_pod_that_recovers_is_undone_though_other_hosts_never_reported():
    site = Fleet(*ISOLATES)
    crashes(site, 10, "pod", a=1, b=0)
    crashes(site, 200, "pod", a=0, b=0)
    assert site.did() == ["isolate a h0", "rejoin a h0"]
