"""Bad deploys that pass for having served well, and two things that a person is never told or no longer."""

import msgspec

from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.gate import records
from galewatch.lab.replay.rehearsal import NAME, Rehearsal
from galewatch.policy.inventory import Inventory, parse_patch
from galewatch.policy.parse import default_policy_text, parse_policy
from tests.cluster import small_inventory
from tests.known_bugs.staging import with_control
from tests.known_bugs.test_no_full_fix import cluster_of, deploy, scrape
from tests.runbooks.site import START, Site, policy_of


def with_a_cycle():
    inventory = small_inventory()
    inventory["services"][1]["depends_on"], inventory["services"][11]["depends_on"] = ["s11"], ["s1"]
    return inventory


def instances(version):
    return [{"id": f"s1-{n}", "host": f"h{n}", "version": version} for n in (1, 2, 3)]


def acted_on(cluster):
    return [one.target for one in cluster.actions.values()]


@with_control("lead_s", 0, 8, "2400: the old version's samples after a notice pass for the new one's")
def test_2400_a_deploy_that_breaks_its_cycle_on_arrival_is_rolled_back(lead_s):
    inventory = with_a_cycle()
    del inventory["services"][1]["hosts"]
    inventory["services"][1]["instances"] = instances("v1")
    scrape(cluster := cluster_of(inventory), 6)
    deploy(cluster)
    scrape(cluster, lead_s)
    patch = {"updates": [{"service": "s1", "version": "v2", "instances": instances("v2")}]}
    cluster.order(
        records.Change(records.pack_patch(parse_patch(msgspec.json.encode(patch))))
    ).raise_if_refused()
    scrape(cluster, 20, failing=[1, 11])
    assert acted_on(cluster) == ["s1"]


@with_control("for_s", 1, 60, "2401: the time before an alert starts passes for serving well")
def test_2401_a_deploy_whose_cycle_alerts_in_one_evaluation_is_rolled_back(for_s):
    text = default_policy_text().replace(b"{below: 0.02}", b"{below: 0.02}, samples: 1")
    cluster = Rehearsal(parse_policy(text), msgspec.convert(with_a_cycle(), Inventory), START)
    cluster.run_until(cluster.time + 6)
    deploy(cluster)
    cluster.run_until(cluster.time + for_s)
    alerts = [
        Event(cluster.time, "error_rate", f"s{n}", f"h{n + k}", value=1) for n in (1, 11) for k in range(3)
    ]
    cluster.send_rows(cluster.series.rows(alerts, "alertmanager", [variant(Origin.ALERT, {})] * len(alerts)))
    cluster.run_until(cluster.time + 20)
    assert acted_on(cluster) == ["s1"]


SILENCE = """
signals: {SIGNAL: {of: host, metric: beat}}
conditions: {dead: {signal: SIGNAL, silent_for_s: 10}}
actions: {fence: {target: host, when: [{condition: dead, is: firing}]}}
rules: {storm: {type: brake, actions: [fence], condition: dead, min_healthy: 0.5, lifts_after_s: 1}}
"""


@with_control("signal", "beat", "renamed", "2402: a renamed signal forgets who has reported")
def test_2402_a_host_that_dies_just_before_an_edit_is_fenced_or_paged(signal):
    site, alive = Site(SILENCE.replace("SIGNAL", "beat")), {f"h{n}": 1 for n in range(1, 6)}
    site.report("beat", 8, h0=1, **alive)
    site.report("beat", 3, **alive)
    edited = policy_of(SILENCE.replace("SIGNAL", signal).replace("0.5", "0.4"))
    site.order(records.Configure(site._gate.world.version, NAME, edited)).raise_if_refused()
    site.series = SeriesIndex(site._gate.world.catalog, edited.signals)
    site.report("beat", 300, **alive)
    assert acted_on(site) == ["h0"] or "h0" in str(site.pages)
