"""Workers with slices vote as whole ones do, and every need that the gate finds admissible gets its votes."""

import json
import random
from collections import defaultdict
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from galewatch.backtest.rehearsal import NAME, Rehearsal
from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from galewatch.ingest.alertmanager import decode_alerts
from galewatch.ingest.directory import Directory
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.series import SeriesReader
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.world import Need
from tests.ingest.decoding import STALE, write_request
from tests.replica.mates import Mates
from tests.runbooks.site import START, policy_of

POLICY = """
unknown_after_s: 12
resolved_for_s: 6
signals:
  beat: {of: instance, metric: heartbeat}
  latency: {of: instance}
  errors: {of: instance}
  host_fault: {of: host}
  host_test: {of: host, role: fact}
  service_fault: {of: service}
  service_test: {of: service, role: fact}
  tenant_fault: {of: tenant}
  tenant_test: {of: tenant, role: fact}
conditions:
  dead: {signal: beat, silent_for_s: 16}
  slow: {signal: latency, fires: {above: 9}, clears: {below: 9}}
  failing: {signal: errors, fires: {above: 9}, clears: {below: 9}}
CONDITIONS
actions:
  restart: {target: service, when: [{condition: dead, is: firing}]}
  grow: {target: service, when: [{condition: failing, is: firing}]}
ACTIONS
rules:
  storm: {type: brake, actions: [restart], condition: dead, min_healthy: 0.1, lifts_after_s: 1}
  all_hosts: {type: budget, action: mend_host, per: fleet, share: 1}
  all_tenants: {type: budget, action: mend_tenant, per: fleet, share: 1}
"""
CONDITIONS = "  OF_bad: {signal: OF_fault, fires: {above: 0.5}, clears: {below: 0.5}, samples: 1}\n"
ACTIONS = """
  mend_OF:
    target: OF
    when: [{condition: OF_bad, is: firing}]
    unless: [{fact: OF_test, equals: 1, because: it is under test}]
  free_OF: {target: OF, undoes: mend_OF, when: [{condition: OF_bad, is: clear}]}
"""
SORTS = "host", "service", "tenant"
for _name, _text in ("CONDITIONS", CONDITIONS), ("ACTIONS", ACTIONS):
    POLICY = POLICY.replace(_name, "".join(_text.replace("OF", of) for of in SORTS))

HOSTS = [f"h{number}" for number in range(66)]
BEATING = [
    Service("mail", "a", "t", tuple(HOSTS[6:56]), "v1"),
    Service("shop", "b", "t", tuple(HOSTS[56:]), "v1"),
]
SERVING = [Service(f"s{n}", "abc"[n % 3], f"t{n}", (f"h{n}",), "v1") for n in range(6)]
"""Their only steady samples are of latency, on which no action rests."""
FLEET = Inventory(
    [Host(name, "r") for name in HOSTS],
    [Tenant("t"), *(Tenant(one.tenant) for one in SERVING)],
    BEATING + SERVING,
)
SCRAPE_S, SCRAPES, CALL_S = 2, 36, 0.5


class Cluster(Rehearsal):
    """Given a `group`, each zone's worker has only its slice. The other slices have no say here."""

    def __init__(self, group=None, policy=POLICY):
        super().__init__(policy_of(policy), FLEET, START)
        self.reader = SeriesReader(self.policy_in_force, Directory())
        self.voted, self.stalled_until, self._zones, think = set(), 0, [], self._reasoner.think
        self._reasoner.think = lambda question: (self.voted.add(question.need), (CALL_S, think(question)[1]))[
            1
        ]
        for number, name in enumerate(self._replicas if group else ()):
            feeds = SimpleNamespace(open=lambda _, *more, name=name: self._feeds.open(name, *more))
            shares = {name: [group], "mate": sorted(set("abc") - {group})}
            self._zones.append(zone := Mates(self._gate, feeds, NAME, number, **shares))
            self._replicas[name] = None, zone.start(name)

    def _catch_up(self):
        if self.time < self.stalled_until:
            return
        if not self._zones:
            super()._catch_up()
        for zone, name in zip(self._zones, self._replicas, strict=False):
            zone.catch_up()
            zone.give_past(name)

    def owner(self, kind, target):
        return self._gate.world.owner(Need(kind, target))

    def stall(self, seconds):
        self.stalled_until = self.time + seconds

    def edit(self, text):
        self.order(
            records.Configure(self._gate.world.version, NAME, new := policy_of(text))
        ).raise_if_refused()
        self.series = SeriesIndex(self._gate.world.catalog, new.signals, new.labels)
        self.reader = SeriesReader(new, Directory())

    def report(self, signal, services):
        self.send([Event(self.time, signal, one.id, host, value=0) for one in services for host in one.hosts])

    def _take(self, collected):
        self.send_rows(collected.rows(self.series, Directory()))

    def write(self, signal, labels, value):
        body = write_request((signal, labels, [value]), start=self.time)
        self._take(decode_remote_write(body, self.reader, RuleDetector()))

    def alert(self, signal, labels, began, status):
        began, now = (
            datetime.fromtimestamp(one, UTC).isoformat() for one in (START + began * SCRAPE_S, self.time)
        )
        alert = {"labels": labels | {"alertname": signal}, "startsAt": began, "endsAt": now, "status": status}
        self._take(decode_alerts(json.dumps({"version": "4", "alerts": [alert]}).encode(), self.reader))

    def acted(self, group):
        """When each action on the group's targets was decided."""
        found = defaultdict(list)
        for one in self.decisions:
            if one.outcome == "act" and self.owner(one.kind, one.subject) == group:
                assert one.time - one.opened < 5, one
                found[one.kind, one.subject].append(one.time - START)
        return dict(found)


class Story:
    """Calls on a `Cluster`. Its times are in scrapes."""

    def __init__(self):
        self._calls = defaultdict(list)

    def add(self, times, *call):
        for at in times:
            self._calls[at].append(call)

    def alert(self, signal, labels, began, ended):
        self.add(range(began, ended, 3), Cluster.alert, signal, labels, began, "firing")
        self.add([ended], Cluster.alert, signal, labels, began, "resolved")

    def told_to(self, cluster):
        for at in range(1, max(self._calls) + 1):
            cluster.run_until(START + at * SCRAPE_S)
            for call, *arguments in self._calls[at]:
                call(cluster, *arguments)
        return cluster


def exporter(host, port):
    return {"job": "hardware", "instance": f"10.0.0.{host[1:]}:{port}", "host": host}


def silences(story, draw):
    """One service hangs and comes back, and later the other hangs. In between, nothing may arrive at all."""
    first, second = draw.sample(BEATING, 2)
    hung, outage = draw.randrange(4, 7), range(20, 20 + draw.choice([0, 10]))
    story.add(
        [*range(1, hung), *range(hung + 10, 20), *range(outage.stop, 46)],
        Cluster.report,
        "heartbeat",
        [first],
    )
    story.add([*range(1, 20), *range(outage.stop, outage.stop + 2)], Cluster.report, "heartbeat", [second])


def alerts(story, draw):
    """Faults come and go, most of them after a look-alike. Some subjects fall silent before that ends."""
    story.add([1], Cluster.report, "errors", draw.sample(SERVING, 4))
    lost = draw.choice(SERVING)
    story.add(range(1, draw.choice([3, 14])), Cluster.report, "latency", [lost])
    story.add(range(1, SCRAPES), Cluster.report, "latency", [one for one in SERVING if one != lost])
    for one in SERVING:
        for of, name in zip(SORTS, (one.hosts[0], one.id, one.tenant), strict=True):
            if draw.random() < 0.7:
                story.alert(f"{of}_test", {of: name}, 2, draw.choice([4, 8]))
            story.alert(f"{of}_fault", {of: name}, draw.choice([7, 13]), draw.choice([18, 22]))


def exporters(story, draw):
    """A second exporter starts as one stops, which may stay a target. Or an alert ends while `up` is 0."""
    story.add(range(1, SCRAPES), Cluster.report, "latency", SERVING)
    for port in (1, 2) * (draw.random() < 0.5):  # One host shows that exporters come in pairs.
        story.add(range(1, SCRAPES), Cluster.write, "host_fault", exporter("h9", port), 0)
    for host in HOSTS[:6]:
        old, new, stopped = exporter(host, 1), exporter(host, 2), draw.randrange(10, 13)
        signal, back = draw.choice(["host_fault", "host_test"]), stopped + draw.choice([0, 3, 10])
        story.add(range(1, stopped), Cluster.write, "up", old, 1)
        story.add(range(stopped, back), Cluster.write, "up", old, 0)
        story.add([back], Cluster.write, "up", old, STALE)
        if signal == "host_test":
            story.add(range(5, SCRAPES), Cluster.write, "host_fault", {"host": host}, 1)
        if draw.random() < 0.4:
            story.alert(signal, old, 3, stopped + 1)
            continue
        story.add(range(1, stopped), Cluster.write, signal, old, 1)
        story.add([stopped], Cluster.write, signal, old, STALE)
        story.add([stopped], Cluster.write, signal, new, 1)
        story.add(range(stopped + 1, SCRAPES), Cluster.write, signal, new, 0)


RENAMED = POLICY.replace(" beat", " pulse")
EDITS = RENAMED, POLICY.replace("condition: failing", "condition: slow"), POLICY.replace("0.5", "0.6")


def without_service_alerts(policy):
    """Under which no slice gets latency."""
    return policy.replace(ACTIONS.replace("OF", "service"), "")


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("plot", [silences, alerts, exporters])
def test_a_slice_votes_on_the_same_needs_and_they_are_decided_at_about_the_same_times(plot, seed):
    story, draw = Story(), random.Random(seed)
    group, narrowed = "a", without_service_alerts if seed % 2 or plot is exporters else str
    plot(story, draw)
    story.add([draw.randrange(2, 30)], Cluster.edit, narrowed(draw.choice(EDITS)))
    whole, sliced = (story.told_to(Cluster(its, narrowed(POLICY))) for its in (None, group))
    expected = {need: pytest.approx(times, abs=SCRAPE_S + 1) for need, times in whole.acted(group).items()}
    assert {kind for kind, _ in expected} >= ({"restart"} if plot is silences else {"mend_host", "free_host"})
    assert sliced.acted(group) == expected
    assert not {need for need in whole.voted ^ sliced.voted if whole.owner(*need) == group}


each_layout = pytest.mark.parametrize("group", [None, "b"], ids=["whole", "sliced"])
MAIL, SHOP = BEATING


@each_layout
def test_a_silence_that_lasts_through_an_edit_of_its_signal_is_acted_on_at_once(group):
    story = Story()
    story.add(range(1, 24), Cluster.report, "heartbeat", [MAIL])
    story.add(range(1, 4), Cluster.report, "heartbeat", [SHOP])
    story.add([14], Cluster.edit, RENAMED)
    cluster = story.told_to(Cluster(group, POLICY.replace("min_healthy: 0.1", "min_healthy: 0.95")))
    assert cluster.decisions[0].rule == "storm" and ("restart", "shop") in cluster.acted("b")


@each_layout
def test_a_vote_on_a_silence_that_the_gate_never_found_is_cast_again_for_the_next(group):
    """Workers find a silence sooner. One last heartbeat comes in between, and is too little to clear it."""
    story = Story()
    story.add(range(1, 40), Cluster.report, "heartbeat", [MAIL])
    story.add([1, 2, 3, 18], Cluster.report, "heartbeat", [SHOP])
    cluster = story.told_to(Cluster(group, POLICY.replace("silent_for_s: 16", "silent_for_s: 30")))
    assert ("restart", "shop") in cluster.acted("b")


@each_layout
def test_a_worker_s_stalls_are_no_pauses_in_the_fleet_s_heartbeats(group):
    story = Story()
    story.add(range(1, 38), Cluster.report, "heartbeat", [MAIL])
    story.add(range(1, 4), Cluster.report, "heartbeat", [SHOP])
    story.add([5, 15, 25], Cluster.stall, 9)
    cluster = story.told_to(Cluster(group, POLICY.replace("silent_for_s: 16", "silent_for_s: 60")))
    assert ("restart", "shop") in cluster.acted("b")


@each_layout
def test_a_worker_believes_a_look_alike_s_end_as_soon_as_the_gate_does(group):
    """While a subject is out of touch, each looks at it every 20 s. A stall puts them out of step."""
    story = Story()
    story.add([1, *range(10, 75)], Cluster.report, "latency", SERVING)
    story.alert("service_test", {"service": "s1"}, 1, 2)
    story.add([51], Cluster.stall, 11)
    story.alert("service_fault", {"service": "s1"}, 58, 74)
    cluster = story.told_to(Cluster(group, POLICY.replace("resolved_for_s: 6", "resolved_for_s: 100")))
    assert ("mend_service", "s1") in cluster.acted("b")
