"""What only looks like a recovery leads to no undo and frees nothing, and a person hears why."""

import json

import msgspec
import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.variants import ENDED, Origin, variant
from galewatch.gate.gate import Gate
from galewatch.ingest.alertmanager import decode_alerts
from galewatch.ingest.directory import Directory
from galewatch.ingest.series import SeriesReader
from galewatch.log.entries import Kind
from galewatch.policy.parse import default_policy_text
from galewatch.policy.world import Need
from tests.gate.rig import Rig


def edited(*replacements):
    text = default_policy_text().decode()
    for old, new in replacements:
        assert old in text
        text = text.replace(old, new)
    return text.encode()


def status(rig, kind, target):
    rig.wait(0)
    return rig.gate.decider.cases[Need(kind, target)].status


def state(rig, value, labels, address="10.0.0.1", host="h5", mark=0, age_s=0):
    rig.wait(1)
    which = variant(Origin.SCRAPE, labels, scraper={"instance": address}) | mark
    rows = rig.index().rows(
        [Event(rig.time - age_s, "burn_in", host=host, value=value)], "prometheus", [which]
    )
    rig.append(Kind.EVENTS, pack_frame([rows]))


def test_a_renamed_signal_is_no_recovery(rig):
    rig.fail("h5")
    rig.do("drain_host", "h5")
    rig.configure(edited(("hw_errors", "errors")))
    rig.wait(31)
    rig.send("errors", 50, host="h5")
    assert not status(rig, "drain_host", "h5").has_gone
    assert rig.vote("undrain_host", "h5") == []
    rig.send("errors", 0, 0, 0, host="h5")
    assert rig.vote("undrain_host", "h5") == ["act"]


def test_a_renamed_fact_holds_until_it_speaks(rig):
    rig.send("burn_in", 1, host="h5")
    rig.fail("h5", "h6")
    rig.configure(edited(("burn_in", "under_test")))
    rig.gate = Gate(rig.gate.checkpoint())
    assert [bool(status(rig, "drain_host", host).look_alike) for host in ("h5", "h6")] == [True, False]
    rig.send("under_test", 0, host="h5")
    assert status(rig, "drain_host", "h5").look_alike is None


@pytest.mark.parametrize("has_finished", [False, True])
def test_a_host_that_its_drain_has_emptied_has_not_recovered(has_finished):
    rig = Rig(edited(("condition: host_faulty", "condition: service_slow")))
    topology = rig.gate.world.topology
    hosted = {one.id: one.hosts for one in topology.inventory().services if "h5" in one.hosts}
    for service in hosted:
        rig.send("latency_ms", 900, 900, 900, service=service, host="h5")
    assert rig.vote("drain_host", "h5") == ["act"]
    act = rig.last_act()
    rig.finish(act) if has_finished else rig.claim(act)
    for service, hosts in hosted.items():
        rig.move(service, *(host for host in hosts if host != "h5"))
    rig.wait(11)
    assert not status(rig, "drain_host", "h5").has_gone
    if not has_finished:
        rig.result(act, "done")
    rig.wait(31)
    assert act.state == "done" and "silent under drain_host" in rig.pages
    service, hosts = hosted.popitem()
    rig.move(service, *hosts)
    rig.wait(11)
    assert not status(rig, "drain_host", "h5").has_gone
    rig.send("latency_ms", 1, 1, 1, service=service, host="h5")
    rig.wait(11)
    assert rig.vote("undrain_host", "h5") == ["act"]


def test_a_fact_under_an_alias_waits_for_its_host(rig):
    state(rig, 1, {}, host="spare.example.com")
    rig.patch(hosts=[{"id": "spare", "rack": "r0", "aliases": ["spare.example.com"]}])
    rig.fail("spare")
    assert status(rig, "drain_host", "spare").look_alike == "the host is under test"


def test_a_moved_exporter_ends_its_fact_though_it_spoke_before_the_stale_marker(rig):
    state(rig, 1, {})
    state(rig, 1, {}, "10.0.0.2")
    state(rig, None, {}, mark=ENDED)
    state(rig, 0, {}, "10.0.0.2")
    rig.fail("h5")
    assert rig.vote("drain_host", "h5") == ["act"]


def test_a_backlog_does_not_bring_back_the_fact_of_an_exporter_that_has_moved(rig):
    state(rig, 1, {})
    state(rig, None, {}, mark=ENDED)
    state(rig, 1, {}, "10.0.0.2")
    rig.wait(121)
    state(rig, 0, {}, "10.0.0.2")
    state(rig, 1, {}, age_s=125)
    rig.fail("h5")
    assert rig.vote("drain_host", "h5") == ["act"]


@pytest.mark.parametrize(("ends", "is_denied"), [(True, False), (False, True), (False, False)])
def test_a_fact_that_seems_to_be_over_and_holds_an_action_back_is_paged(rig, ends, is_denied):
    for host in "h5", "h6":
        state(rig, 1, {"pool": "testing"}, host=host)
        if ends:
            state(rig, None, {"pool": "testing"}, host=host, mark=ENDED)
        if is_denied:
            state(rig, 0, {"pool": "serving"}, host=host)
    for _ in range(4):
        rig.fail("h5")
        rig.wait(40)
    assert status(rig, "drain_host", "h5").look_alike
    pages = msgspec.json.encode([page for key, page in rig.pages.items() if key == "outlived burn_in"])
    assert (b"on h5" in pages, b"h6" in pages) == (ends or is_denied, False)


@pytest.mark.parametrize("subject", [{}, {"host": "h5"}])
def test_a_failing_grafana_rule_leaves_all_its_alerts_unknown(subject):
    rig = Rig(edited(("above: 10}, clears: {below: 1}", "above: 0.5}, clears: {below: 0.5}, samples: 1")))

    def notify(status, **labels):
        rig.wait(1)
        times = {"startsAt": "2001-09-09T01:00:00Z", "endsAt": "2001-09-09T01:30:00Z"}
        body = json.dumps({"version": "1", "alerts": [{"status": status, "labels": labels, **times}]})
        directory, world = Directory(), rig.gate.world
        rows = decode_alerts(body.encode(), SeriesReader(world.policy, directory)).rows(
            rig.index(), directory
        )
        rig.append(Kind.EVENTS, pack_frame([rows]))
        return rig.gate.shard.observations.reading(
            world.series_about("hw_errors", "host", "h5")[0], "host_faulty"
        ).state

    states = [
        notify(status, alertname="hw_errors", host="h5", disk="sda") for status in ("firing", "resolved")
    ]
    states.append(notify("firing", alertname="DatasourceError", rulename="hw_errors", **subject))
    assert states == ["firing", "clear", "unknown"]


@pytest.mark.parametrize("catches_up", [False, True])
def test_a_slow_peers_copy_of_a_firing_alert_pages_only_if_no_word_follows_it(catches_up):
    rig = Rig(edited(("fires: {above: 10},", "samples: 1, fires: {above: 10},")))
    began, alert = rig.time, variant(Origin.ALERT, {"alertname": "DiskFailing"})

    def notify(value, ts):
        rows = rig.index().rows([Event(ts, "hw_errors", host="h5", value=value)], "alertmanager", [alert])
        rig.append(Kind.EVENTS, pack_frame([rows]))

    notify(50, began)
    assert rig.vote("drain_host", "h5") == ["act"]
    rig.finish(rig.last_act())
    rig.wait(10)
    for value, ts in [(0, began + 10), (50, began), (0, began + 10)][: 2 + catches_up]:
        notify(value, ts)
        for _ in range(15):
            rig.wait(1)
            assert "silent under drain_host" not in rig.pages
    for _ in range(130):
        rig.wait(1)
    assert ("silent under drain_host" in rig.pages) != catches_up
