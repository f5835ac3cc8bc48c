"""No action rests on another cluster's series, however they come. Each cluster here has a host `h0`."""

import contextlib
import json
import math
import random
from datetime import UTC, datetime

import pytest

from galewatch.errors import InvalidInput
from galewatch.evidence.clusters import HIDDEN_CLUSTER, SEVERAL, THE_MATCHED
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.sums import LIVE_SERIES, SERIES_IN_RANGE
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.ingest import otlp, site_match
from galewatch.ingest.alertmanager import decode_alerts
from galewatch.ingest.directory import Directory
from galewatch.ingest.queries import decode_answer
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.scrape_dates import AllEnded, Measurement, Query
from galewatch.ingest.series import SeriesReader
from galewatch.ingest.site_routes import SiteRoutes
from galewatch.log.entries import Kind
from galewatch.log.ledger.rounds import ends_round
from galewatch.policy.promql_text import limited
from tests.gate.layouts.test_layouts import sections_of
from tests.gate.rig import Rig
from tests.ingest.decoding import metrics, write_request
from tests.runbooks.asking import START, measure, serving, with_dates
from tests.runbooks.gateway import Gateway
from tests.runbooks.site import DRAINS, Site

POLICY = """
scrape_interval_s: 5
unknown_after_s: 30
signals: {errors: {of: host%s}, load: {of: host}}
conditions: {bad: {signal: errors, fires: {above: 0.5}, clears: {below: 0.5}}}
"""
ROUTES = "remote write", "otlp", "alerts", "query", "lines"


class TwoClusters(Site):
    def __init__(self, route, policy=POLICY + DRAINS):
        super().__init__(policy.replace("%s", ", query: errors" * (route == "query")))
        self.route, self.match = route, ()

    def name_own(self, text):
        self.order(records.Setting("match", logged := site_match.checked(text)))
        self.match = site_match.parsed(logged)

    def scrape(self, times, *series, signal="errors"):
        """Each series is its labels and its value. Each request goes to a gateway that has just started."""
        for _ in range(times):
            self.wait(5)
            routes = SiteRoutes({"": self.match})
            if self.route == "lines":
                self.send_rows(routes.rows_of_lines(self.series, self._lines(signal, series), None))
                continue
            reader = SeriesReader(self.policy_in_force, Directory(), routes=routes)
            for collected in self._decoded(reader, signal, series):
                self.send_rows(collected.rows(self.series, Directory()))

    def _lines(self, signal, series):
        shared, lines = {"ts": self.time, "signal": signal}, []
        for labels, value in series:
            others = {key: text for key, text in labels.items() if key != "host"}
            lines.append(json.dumps(shared | {"host": labels["host"], "value": value, "labels": others}))
        return "\n".join(lines).encode()

    def _decoded(self, reader, signal, series):
        if self.route == "query" and signal == "errors":
            own = [pair for pair in series if not site_match.is_foreign(self.match, pair[0])]
            yield decode_answer(signal, [Measurement(*pair, self.time, 0) for pair in own], reader, self.time)
            return
        for labels, value in series:
            if self.route == "otlp":
                point = {"timeUnixNano": round(self.time * 1e9), "asDouble": value}
                resource = {key.replace("cluster", "k8s.cluster.name"): text for key, text in labels.items()}
                body = metrics({"name": signal, "gauge": {"dataPoints": [point]}}, **resource)
                yield otlp.decode_metrics(json.dumps(body).encode(), reader, as_json=True)
            elif self.route == "alerts" and signal == "errors":
                now = datetime.fromtimestamp(self.time, UTC).isoformat()
                alert = {"status": "firing" if value else "resolved", "startsAt": now, "endsAt": now}
                body = {"version": "4", "alerts": [alert | {"labels": labels | {"alertname": signal}}]}
                yield decode_alerts(json.dumps(body).encode(), reader)
            else:
                body = write_request((signal, labels, [value]), start=self.time)
                yield decode_remote_write(body, reader, RuleDetector())

    @property
    def is_paging(self):
        page = self._gate.memory.pages.listed.get("two_clusters")
        return page is not None and not page.resolved


def of(cluster, host="h0", **more):
    return {"host": host, "cluster": cluster, **more}


@pytest.mark.parametrize("route", ROUTES)
@pytest.mark.parametrize("seed", range(6))
def test_only_the_own_clusters_faults_are_acted_on_and_only_once_it_is_named(route, seed):
    rng, site = random.Random(seed), TwoClusters(route)
    faulty = {
        cluster: rng.sample(["h0", "h1", "h2", "h3"], 1 + (cluster == "staging"))
        for cluster in ("prod", "staging")
    }
    healthy = [(of(cluster, f"h{number}"), 0) for cluster in faulty for number in range(4)]
    rng.shuffle(healthy)
    now = [(labels, int(labels["host"] in faulty[labels["cluster"]])) for labels, _ in healthy]
    site.scrape(rng.randint(1, 3), *healthy)
    site.scrape(rng.randint(6, 12), *now)
    assert not site.acted() and site.is_paging
    site.name_own("cluster=prod")
    site.scrape(16, *now)
    assert list(site.acted()) == [f"drain {faulty['prod'][0]}"] and not site.is_paging


@pytest.mark.parametrize("route", ROUTES)
def test_an_ha_pair_a_sender_with_no_cluster_and_another_hosts_cluster_hold_nothing_back(route):
    site = TwoClusters(route)
    pair = [(of("prod", prometheus_replica=name), 1) for name in "ab"]
    site.scrape(8, *pair, ({"host": "h0"}, 1), (of("staging", "h1"), 0))
    assert list(site.acted()) == ["drain h0"] and not site.is_paging


def test_one_clusters_alert_is_held_against_the_others_metrics():
    site = TwoClusters("alerts")
    site.scrape(1, (of("prod"), 3), signal="load")
    site.scrape(8, (of("staging"), 1))
    assert not site.acted() and site.is_paging


def test_a_match_that_names_both_makes_both_the_sites_own():
    site = TwoClusters("remote write")
    site.scrape(8, (of("a"), 1), (of("b"), 0))
    site.name_own("cluster=~a|b")
    site.scrape(8, (of("a"), 1), (of("b"), 0))
    assert list(site.acted()) == ["drain h0"] and not site.is_paging


GUARDED = """
scrape_interval_s: 5
unknown_after_s: 30
signals: {errors: {of: host%s}, load: {of: host}}
conditions:
  bad: {signal: errors, fires: {above: 0.5}, clears: {below: 0.5}}
  busy: {signal: load, fires: {above: 0.5}, clears: {below: 0.5}}
actions:
  drain: {target: host, when: [{condition: bad, is: firing}]}
  undrain: {target: host, undoes: drain, when: [{condition: bad, is: clear}, {condition: busy, is: clear}]}
rules: {hold_down: {type: hold_down, seconds: 0}}
"""


@pytest.mark.parametrize("route", ["remote write", "otlp", "query", "lines"])
def test_an_undo_rests_on_no_premise_that_only_the_other_cluster_has_shown(route):
    def rounds(times, cluster_of_load):
        for _ in range(times):
            site.scrape(1, (of("prod"), 0))
            site.scrape(1, (of(cluster_of_load), 0), signal="load")

    site = TwoClusters(route, GUARDED)
    site.scrape(8, (of("prod"), 1))
    rounds(20, "staging")
    assert list(site.acted()) == ["drain h0"] and site.is_paging
    site.name_own("cluster=prod")
    rounds(20, "staging")
    assert list(site.acted()) == ["drain h0"]
    rounds(20, "prod")
    assert list(site.acted()) == ["drain h0", "undrain h0"] and not site.is_paging


@pytest.mark.parametrize("by_hand", [False, True])
def test_an_undo_that_waits_pages_although_a_match_is_set_and_both_remedies_work(by_hand):
    site = TwoClusters("remote write")
    site.scrape(8, (of("prod"), 1))
    site.name_own("env=live")
    site.scrape(1, (of("staging"), 0))
    site.scrape(30, (of("prod"), 0))
    assert list(site.acted()) == ["drain h0"] and site.is_paging
    if by_hand:
        site.order(records.Request(kind="undrain", target="h0", prefix=site.position, key="k", author="ann"))
    else:
        site.name_own("cluster=prod")
    site.scrape(8, (of("prod"), 0))
    assert list(site.acted()) == ["drain h0", "undrain h0"] and not site.is_paging


def test_a_gate_that_restarts_remembers_a_cluster_that_has_fallen_silent():
    site = TwoClusters("remote write")
    site.scrape(1, (of("prod"), 0))
    site.wait(600)
    site.scrape(1, (of("staging"), 0))
    site.wait(20)
    restored = Gate(saved := site._gate.checkpoint())
    assert restored.checkpoint() == saved
    assert (
        restored.shard.observations.clusters.contested
        == site._gate.shard.observations.clusters.contested
        != set()
    )


def test_a_fact_is_the_same_before_and_after_its_cluster_is_named():
    site = Gateway("signals: {burn_in: {of: host, role: fact}}\nconditions: {}")
    kinships = set()
    for match in (), ("cluster=prod",):
        site.reader = SeriesReader(site.world.policy, Directory(), routes=SiteRoutes({"": match}))
        site.sample("remote_write", "burn_in", 1, cluster="prod")
        kinships |= {fact.kinship for fact in site.observations.facts[site.series("burn_in")]}
    assert len(kinships) == 1


LAYOUTS = """
format: 1
scrape_interval_s: 5
unknown_after_s: 30
signals: {errors: {of: host, query: errors}, load: {of: host}, burn_in: {of: host, role: fact}}
conditions: {bad: {signal: errors, fires: {above: 0.5}, clears: {below: 0.5}}}
actions: {drain: {target: host, when: [{condition: bad, is: firing}], unless: [{fact: burn_in, because: b}]}}
"""


@pytest.mark.parametrize("seed", range(4))
def test_clusters_and_sums_are_judged_alike_in_any_layout_and_across_restarts(seed):
    rng, rig, hosts = random.Random(seed), Rig(LAYOUTS.encode()), [f"h{number}" for number in range(6)]
    for step in range(40):
        rig.wait(5)
        reader = SeriesReader(
            rig.gate.world.policy, Directory(), routes=SiteRoutes({"": ("cluster=prod",) * (step > 25)})
        )
        clusters = ["prod"] * 12 + ["staging"] * (step <= 25)
        measured = []
        for number, host in enumerate(hosts):
            count, cluster = rng.choice("2223"), rng.choice(clusters)
            named = (
                {HIDDEN_CLUSTER: THE_MATCHED if step > 25 else cluster} if number % 2 else of(cluster, host)
            )
            labels = {"host": host, LIVE_SERIES: count, SERIES_IN_RANGE: count} | named
            measured.append(Measurement(labels, int((step + 3 * number) % 14 < 8), rig.time, 0))
        pushed = rng.choice(["load", "burn_in"]), of(rng.choice(["prod", "staging"]), rng.choice(hosts)), [0]
        for collected in (
            decode_answer("errors", measured, reader, rig.time),
            decode_remote_write(write_request(pushed, start=rig.time), reader, RuleDetector()),
        ):
            rows = collected.rows(rig.index(), Directory())
            rig.append(Kind.EVENTS, pack_frame([rows]), len(rows.series))
    rig.wait(1)
    assert rig.gate.shard.observations.clusters.contested
    ends = [done for done, entry in enumerate(rig.entries, 1) if ends_round(entry)]
    sliced, start = Gate(shards=3), 0
    for stop in [*sorted(rng.sample(ends[5:-1], 6)), len(rig.entries)]:
        sliced.apply(rig.entries[start:stop])
        sliced, start = Gate(sliced.checkpoint(), shards=rng.choice([1, 2, 5])), stop
    assert (sliced.digest, sections_of(sliced)) == (rig.gate.digest, sections_of(rig.gate))


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    history = {}
    for cluster, hosts in ("prod", ["h0", "h1"]), ("staging", ["h0", "h2"]):
        for host in hosts:
            value = 1 + 6 * (cluster == "staging")
            history[f'errors{{host="{host}",cluster="{cluster}"}}'] = [value] * 9
            history[f'of_pod{{pod="{cluster}-{host}",cluster="{cluster}"}}'] = [value] * 9
            history[f'about{{pod="{cluster}-{host}",host="{host}",cluster="{cluster}"}}'] = [1] * 9
    history['ours_ends{host="h0",cluster="prod"}'] = [1] * 8
    history['ours_ends{host="h0",cluster="staging"}'] = [None] * 30 + [0] * 30
    history['theirs_is_bad{host="h0",cluster="staging"}'] = [1] * 60
    history['theirs_is_bad{host="h0",cluster="prod"}'] = [None] * 9 + [0] * 51
    history['ours_is_bad{host="h0",cluster="prod"}'] = [1] * 30 + [0] * 30
    with serving(tmp_path_factory.mktemp("prometheus"), history) as ask:
        yield ask


@pytest.mark.parametrize(
    "text",
    [
        "sum by (host) (errors)",
        "max without (cluster) (avg_over_time(errors[1m] offset 15s))",
        "sum by (host) (of_pod * on (pod) group_left (host) about)",
        'max by (host) (label_replace(errors, "host", "$1", "exported_host", "(.+)") or 0 * about)',
    ],
)
def test_an_element_that_mixes_clusters_has_no_value_until_the_match_limits_its_query(ask, text):
    def answer(*match):
        measured = measure(ask, Query(text, 15, 120, None, match=match), START + 100)
        return {
            m.labels["host"]: (None if math.isnan(m.value) else m.value, m.labels[HIDDEN_CLUSTER])
            for m in measured
        }

    assert answer() == {"h0": (None, SEVERAL), "h1": (1, "prod"), "h2": (7, "staging")}
    assert answer("cluster=prod") == {"h0": (1, THE_MATCHED), "h1": (1, THE_MATCHED)}


class Summing(TwoClusters):
    """Its query drops the cluster's label, and a real Prometheus answers it."""

    def __init__(self, ask, metric):
        policy = POLICY.replace("%s", f", query: sum by (host) ({metric})").replace(": 30", ": 60")
        super().__init__("remote write", policy + DRAINS)
        self._ask, self._shift, self._asked = ask, self.time - START, 0

    def ask_until(self, scrape):
        while self._asked < scrape:
            self._asked += 1
            self.run_until(now := self._shift + START + 15 * self._asked + 1)
            query = Query.all_of(self.policy_in_force, self.match)["errors"]
            measured = []
            with contextlib.suppress(AllEnded):
                measured = measure(self._ask, query, now - self._shift)
            for measurement in measured:
                measurement.ts += self._shift
            reader = SeriesReader(self.policy_in_force, Directory(), routes=SiteRoutes({"": self.match}))
            self.send_rows(decode_answer("errors", measured, reader, now).rows(self.series, Directory()))


def test_the_other_clusters_healthy_sum_is_no_recovery_of_a_host_that_has_fallen_silent(ask):
    site = Summing(ask, "ours_ends")
    site.ask_until(50)
    assert list(site.acted()) == ["drain h0"] and site.is_paging
    site.name_own("cluster=prod")
    site.scrape(1, (of("prod"), 0), signal="load")
    site.ask_until(59)
    assert list(site.acted()) == ["drain h0"]


@pytest.mark.parametrize("named_at", [6, 9])
def test_the_other_clusters_bad_sum_drains_nothing_when_the_own_is_first_heard(ask, named_at):
    site = Summing(ask, "theirs_is_bad")
    site.scrape(1, (of("prod"), 0), signal="load")
    site.ask_until(named_at - 1)
    site.name_own("cluster=prod")
    site.ask_until(30)
    assert not site.acted() and not site.is_paging


def test_the_own_clusters_bad_sum_is_acted_on_and_undone_once_it_is_named(ask):
    site = Summing(ask, "ours_is_bad")
    site.scrape(1, (of("staging"), 0), signal="load")
    site.ask_until(10)
    assert not site.acted() and site.is_paging
    site.name_own("cluster=prod")
    site.ask_until(50)
    assert list(site.acted()) == ["drain h0", "undrain h0"] and not site.is_paging


def test_a_query_that_keeps_the_label_is_asked_nothing_more(ask):
    query = Query("sum by (cluster, host) (errors)", 15, 120, None)
    assert query.questions_of_origin(ask(with_dates(query), START + 100)) == []


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('a + rate(b{x="1"}[1m] offset 1s)', 'a{c="p"} + rate(b{x="1",c="p"}[60000ms] offset 1000ms)'),
        ("timestamp(a) - a @ 5 - a @ end()", 'timestamp(a{c="p"}) - a{c="p"} @ 5.000 - a{c="p"} @ end()'),
        ('absent({__name__=~"a|b"})', 'absent({__name__=~"a|b",c="p"})'),
        ("quantile_over_time(scalar(a), a[1s])", 'quantile_over_time(scalar(a{c="p"}),a{c="p"}[1000ms])'),
        ('a{x="1" or y="2"}', None),
        ("a default 0", None),
    ],
)
def test_the_match_goes_into_every_selector_or_the_query_is_not_sent(text, expected):
    assert limited(text, [("c", "=", "p")]) == expected


@pytest.mark.parametrize("text", ["prod", "cluster=a,env=b", "[]", '["cluster=a", 1]', "__name__=up"])
def test_a_match_that_is_unclear_is_refused(text):
    with pytest.raises(InvalidInput, match="match"):
        site_match.checked(text)
