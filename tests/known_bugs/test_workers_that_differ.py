"""Needs that the gate finds admissible, and for which no worker casts a vote that counts."""

from types import SimpleNamespace

import msgspec

from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.gate import records
from galewatch.lab.replay.rehearsal import NAME, Rehearsal
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.parse import default_policy_text, parse_policy
from tests.cluster import small_inventory
from tests.known_bugs.staging import given, with_control
from tests.replica.mates import Mates
from tests.runbooks.site import START, Site, policy_of

SILENCE = """
signals: {SIGNAL: {of: SUBJECT, metric: beat}}
conditions: {dead: {signal: SIGNAL, silent_for_s: 10}}
actions: {restart: {target: TARGET, when: [{condition: dead, is: firing}]}}
rules: {storm: {type: brake, actions: [restart], condition: dead, min_healthy: 0.5, lifts_after_s: 1}}
"""


class Sliced(Rehearsal):
    """In each zone, one worker has the slice of `groups`. Those with the other slices have no say here."""

    def __init__(self, policy, inventory, groups):
        super().__init__(policy, inventory, START)
        self._zones, others = [], sorted({one.group for one in inventory.services} - set(groups))
        for number, name in enumerate(self._replicas):
            feeds = SimpleNamespace(open=lambda _, *more, name=name: self._feeds.open(name, *more))
            self._zones.append(zone := Mates(self._gate, feeds, NAME, number, mate=others, **{name: groups}))
            self._replicas[name] = None, zone.start(name)

    def _catch_up(self):
        for zone in self._zones:
            zone.catch_up()


def cluster_of(is_sliced, policy, inventory, *groups):
    return Sliced(policy, inventory, groups) if is_sliced else Rehearsal(policy, inventory, START)


def report(cluster, seconds, signal, instances):
    for _ in range(seconds):
        cluster.run_until(cluster.time + 1)
        cluster.send([Event(cluster.time, signal, *instance, value=0) for instance in instances])


def acted(cluster):
    return [f"{one.kind} {one.target}" for one in cluster.actions.values()]


@with_control("is_sliced", False, True, "2081: a worker counts silence by the arrivals in its own slice")
def test_2081_a_service_that_goes_silent_is_restarted(is_sliced):
    hosts = [f"h{number}" for number in range(80)]
    mail, shop = (
        Service(name, name, "t", tuple(hosts[:size]), "v1") for name, size in [("mail", 50), ("shop", 80)]
    )
    text = SILENCE.replace("SIGNAL", "beat").replace("SUBJECT", "instance").replace("TARGET", "service")
    inventory = Inventory([Host(host, "r") for host in hosts], [Tenant("t")], [mail, shop])
    cluster = cluster_of(is_sliced, policy_of(text), inventory, "mail")
    report(cluster, 15, "beat", [(one.id, host) for one in (mail, shop) for host in one.hosts])
    report(cluster, 35, "beat", [("shop", host) for host in hosts])
    assert "restart mail" in acted(cluster)


ON_H5 = [(service, "h5") for service in ("s3", "s4", "s5")]


def alerted_cluster(is_sliced):
    """The default policy, with hardware faults as alerts."""
    text = default_policy_text().replace(b"unknown_after_s: 120", b"unknown_after_s: 15\nresolved_for_s: 5")
    text = text.replace(b"{above: 10}, clears: {below: 1}", b"{above: 0.5}, clears: {below: 0.5}, samples: 1")
    text = text.replace(b"seconds: 30", b"seconds: 1")
    inventory = msgspec.convert(small_inventory(), Inventory)
    return cluster_of(is_sliced, parse_policy(text), inventory, "g0", "g1", "g3")


def alert(cluster, signal, value, then_s):
    """Afterwards, only the latency of the host's instances shows that it is in touch."""
    event = Event(cluster.time, signal, host="h5", value=value)
    cluster.send_rows(cluster.series.rows([event], "alertmanager", [variant(Origin.ALERT, {})]))
    report(cluster, then_s, "latency_ms", ON_H5)


@with_control("is_sliced", False, True, "2081: a slice lacks the samples that show a host to be in touch")
def test_2081_a_look_alike_that_has_ended_holds_no_drain_back(is_sliced):
    report(cluster := alerted_cluster(is_sliced), 3, "error_rate", ON_H5)
    alert(cluster, "burn_in", 1, then_s=3)
    alert(cluster, "burn_in", 0, then_s=20)
    for _ in range(4):
        alert(cluster, "hw_errors", 1, then_s=5)
    assert acted(cluster) == ["drain_host h5"]


@with_control("is_sliced", False, True, "2081: a slice lacks the samples that prove an alert's end")
def test_2081_a_drain_is_undone_soon_after_its_alert_resolves(is_sliced):
    report(cluster := alerted_cluster(is_sliced), 8, "latency_ms", ON_H5)
    alert(cluster, "hw_errors", 1, then_s=10)
    given(acted(cluster) == ["drain_host h5"])
    alert(cluster, "hw_errors", 0, then_s=25)
    assert acted(cluster) == ["drain_host h5", "undrain_host h5"]


@with_control("signal", "beat", "renamed", "2082: after an edit, workers and gate date a silence differently")
def test_2082_a_silent_host_is_acted_on_soon_after_an_edit_eases_the_brake(signal):
    text = SILENCE.replace("SUBJECT", "host").replace("TARGET", "host")
    site, alive = (
        Site(text.replace("SIGNAL", "beat").replace("0.5", "0.95")),
        {f"h{n}": 1 for n in range(1, 6)},
    )
    site.report("beat", 8, h0=1, **alive)
    site.report("beat", 12, **alive)
    given([one.rule for one in site.decisions] == ["storm"])
    edited = policy_of(text.replace("SIGNAL", signal))
    site.order(records.Configure(site._gate.world.version, NAME, edited)).raise_if_refused()
    site.series = SeriesIndex(site._gate.world.catalog, edited.signals)
    site.report("beat", 25, **alive)
    assert "restart h0" in acted(site)
