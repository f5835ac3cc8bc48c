"""Whose a series, a target or a kubeconfig is. The label that a `match` names decides, on every way in."""

import asyncio
import json
import random
from unittest import mock

import pytest

from galewatch.discovery.prometheus import inventory_of
from galewatch.discovery.shares import Share
from galewatch.discovery.table import InventoryTable
from galewatch.evidence.clusters import MIXED, OWN
from galewatch.evidence.frames.provenance import marks_in
from galewatch.gate import records
from galewatch.gate.state.sites import Site
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.backend.unmatched import Unmatched
from galewatch.ingest import site_match
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.policy.catalog import STRAY
from galewatch.policy.schema import Labels
from tests.ingest.decoding import write_request
from tests.sites.rig import ROUTES, SitesRig
from tests.sites.test_telemetry import subject_of

WAYS_IN = *ROUTES, "alerts"
SERVER = "http://prometheus:9090"
TARGETS = f"{SERVER}/api/v1/targets"


def rig_by(label):
    """The site with no name is the cluster `prod`."""
    rig = SitesRig(**{name: {"match": f"{label}={name}"} for name in ("east", "west")})
    assert rig.record(records.Setting("match", site_match.checked(f"{label}=prod"))).error is None
    return rig


def fate(rig, route, labels, addressed=None):
    """Returns the host that a series reaches, or else "ignored" or "unmatched"."""
    rows = rig.rows(route, "hw_errors", [({"host": "h1"} | labels, 1)], addressed)
    assert (rows.series[0] != STRAY) + rows.ignored + len(rows.unmatched) == 1
    return subject_of(rig, rows) or ("ignored" if rows.ignored else "unmatched")


def hosts_in(targets, share, logged=None):
    """Each of the `targets` is its labels. Its host is named by its place."""
    active = [
        {"labels": {"job": "node", "instance": f"h{n}:9100", "host": f"h{n}"} | labels, "health": "up"}
        for n, labels in enumerate(targets)
    ]
    text = json.dumps({"status": "success", "data": {"activeTargets": active}}).encode()
    return inventory_of(text, logged or InventoryTable(), Labels(), share=share)


@pytest.mark.parametrize("label", ["k8s_cluster_name", "k8s.cluster.name", "region"])
@pytest.mark.parametrize("seed", range(3))
def test_a_series_is_of_the_site_that_the_named_label_says_whatever_its_exporter_adds(label, seed):
    rng, rig = random.Random(seed), rig_by(label)
    sites = [Site(TARGETS, name=site.name, match=site.match) for site in rig.controls.all_sites]
    for _ in range(12):
        home, addressed = rng.choice(["prod", "east", "west", "staging"]), rng.choice([None, None, "east"])
        labels = {label: home} | rng.choice([{}, *({"cluster": own} for own in ("ceph", "east", "prod"))])
        expected = {"prod": "h1", "staging": "ignored"}.get(home, f"{home}/h1")
        expected = "unmatched" if addressed not in (None, home) else expected
        assert {route: fate(rig, route, labels, addressed) for route in WAYS_IN} == dict.fromkeys(
            WAYS_IN, expected
        )
        listing = [site.name or "prod" for site in sites if hosts_in([labels], Share.of(site, sites)).hosts]
        assert listing == [home] * (home != "staging")


@pytest.mark.parametrize("route", WAYS_IN)
@pytest.mark.parametrize(
    ("label", "labels", "addressed", "expected"),
    [
        ("cluster", {"k8s.cluster.name": "east"}, None, "east/h1"),
        ("cluster", {"cluster": "east", "k8s_cluster_name": "eks-17"}, None, "east/h1"),
        ("cluster", {"cluster": "ceph", "k8s_cluster_name": "east"}, None, "unmatched"),
        ("cluster", {"cluster": "west", "k8s_cluster_name": "east"}, None, "unmatched"),
        ("cluster", {"cluster": "ceph"}, "east", "unmatched"),
        ("k8s_cluster_name", {"k8s.cluster.name": "east", "cluster": "west"}, None, "east/h1"),
        ("k8s_cluster_name", {"cluster": "east"}, None, "unmatched"),
        ("k8s_cluster_name", {"cluster": "east"}, "east", "east/h1"),
    ],
)
def test_labels_that_fit_two_stories_reach_no_site(route, label, labels, addressed, expected):
    assert fate(rig_by(label), route, labels, addressed) == expected


@pytest.mark.parametrize("route", WAYS_IN)
@pytest.mark.parametrize(
    ("match", "labels", "expected"),
    [
        (["k8s_cluster_name=~east|east-.*"], {"cluster": "east"}, "unmatched"),
        (["k8s_cluster_name=~east|east-.*"], {"cluster": "ceph"}, "h1"),
        (["k8s_cluster_name=~e.*", "env=live"], {"cluster": "east", "env": "live"}, "unmatched"),
        (["k8s_cluster_name!=prod"], {"cluster": "east"}, "unmatched"),
        (["cluster=~east|"], {"cluster": "ceph", "k8s_cluster_name": "east"}, "unmatched"),
        (["cluster=~east|"], {"cluster": "east", "k8s_cluster_name": "eks-17"}, "east/h1"),
        (["cluster=~east|"], {"env": "live"}, "h1"),
        (["cluster!=prod"], {"cluster": "prod", "k8s_cluster_name": "eks-17"}, "h1"),
    ],
)
def test_a_series_that_a_sites_pattern_may_name_reaches_no_namesake(route, match, labels, expected):
    assert fate(SitesRig(east={"match": match}), route, labels) == expected


@pytest.mark.parametrize("route", WAYS_IN)
def test_a_cluster_that_the_match_cannot_vouch_for_is_marked_as_in_doubt(route):
    rig = rig_by("k8s_cluster_name")

    def mark(**labels):
        return marks_in(rig.rows(route, "hw_errors", [({"host": "h1"} | labels, 1)]).kinships).item(0)

    assert mark(cluster="ceph") == MIXED
    assert mark(cluster="prod") & mark(cluster="ceph", k8s_cluster_name="prod") & OWN


def test_an_unset_site_gives_up_its_match_only_to_a_site_that_has_the_same():
    rig = SitesRig(old={"match": "cluster=east"}, rest={"match": "cluster=~e.*"})
    rig.unset_site("old")
    assert fate(rig, "lines", {"cluster": "east"}) == "unmatched"
    rig.set_site("rest", match="cluster=east")
    assert fate(rig, "lines", {"cluster": "east"}) == "rest/h1"


def test_each_sites_unmatched_telemetry_has_a_page_of_its_own():
    rig, backend = rig_by("cluster"), mock.MagicMock(warn=mock.AsyncMock(), unmatched=Unmatched())
    backend.settings.policy, backend.settings.controls = rig.gate.world.policy, rig.controls
    _, _, backend.names.index, backend.names.directory = rig.gateway()
    for now in range(0, 1000, 50):
        backend.unmatched.suspect([("hw_errors", None, f"{site}h9", None) for site in ("", "east/", "west/")])
        asyncio.run(Backend.review_unmatched(backend, now))
    keys = {call.args[0] for call in backend.warn.call_args_list}
    assert keys == {"unmatched hw_errors", "unmatched hw_errors east", "unmatched hw_errors west"}


@pytest.mark.parametrize(("pod", "unmatched"), [("api-1", []), ("api-9", ["east/shop/api-9"])])
def test_a_sites_pod_that_has_just_left_is_known_by_its_name(pod, unmatched):
    _, reader, index, directory = (rig := SitesRig(east={})).gateway()
    directory.update({}, {"east/shop/api": None})
    body = write_request(("error_rate", {"namespace": "shop", "pod": pod}, [0]), start=rig.time)
    rows = decode_remote_write(body, reader, RuleDetector(), site="east").rows(index, directory)
    assert list(rows.unmatched_instances) == unmatched


EAST = Site(TARGETS, name="east", match=("cluster=east",))


@pytest.mark.parametrize(
    ("other", "targets", "expected"),
    [
        (Site(TARGETS, match=("cluster=~prod|",)), [{}, {"cluster": "east"}], ["h1"]),
        (Site(TARGETS, match=("cluster=~prod|",)), [{}], []),
        (Site(prometheus=SERVER + "/", match=("cluster=prod",)), [{}], []),
        (Site(), [{}, {"cluster": "east"}], ["h1"]),
        (Site("http://other/api/v1/targets"), [{}, {"cluster": "ceph"}], ["h0"]),
    ],
)
def test_an_unlabelled_target_joins_a_named_site_only_if_the_list_can_be_no_others(other, targets, expected):
    assert [host.id for host in hosts_in(targets, Share.of(EAST, [other, EAST])).hosts] == expected


@pytest.mark.parametrize(
    ("of_other", "clusters", "expected"),
    [
        (("cluster=eu", "env=test"), ["", "", "", "ceph"], ["h0"]),
        (("cluster=eu", "env=test"), ["", "", "", "eu"], ["h3"]),
        (("cluster=us", "env=live"), ["", "", "", ""], []),
    ],
)
def test_a_label_that_all_of_a_servers_sites_require_may_be_its_external_one(of_other, clusters, expected):
    sites = [
        Site(TARGETS, name="a", match=("cluster=eu", "env=live")),
        Site(TARGETS, name="b", match=of_other),
    ]
    envs = "live", "test", "", "live"
    targets = [{"cluster": cluster, "env": env} for cluster, env in zip(clusters, envs, strict=True)]
    assert [host.id for host in hosts_in(targets, Share.of(sites[0], sites)).hosts] == expected


def test_a_partial_list_gives_no_unlabelled_target_to_a_site_whose_own_have_labels():
    logged = InventoryTable(hosts_in([{"cluster": "east"}], share := Share.of(EAST, [EAST])))
    assert "h1" not in [host.id for host in hosts_in([{"cluster": "west"}, {}], share, logged).hosts]


def test_a_site_with_no_match_lists_no_target_of_a_site_that_shares_its_server():
    share = Share.of(unnamed := Site(TARGETS), [unnamed, EAST])
    assert [host.id for host in hosts_in([{}, {"cluster": "east"}], share).hosts] == ["h0"]


@pytest.mark.parametrize("seed", range(8))
def test_a_kubeconfig_passes_to_a_site_only_by_its_own_order_and_only_if_it_is_free(seed):
    rng, rig, served = random.Random(seed), SitesRig(), {}
    for step in range(40):
        name, path = rng.choice(["", "east", "west", "north"]), rng.choice(["/a", "/a", "/b", None])
        actuator = path and f"kubernetes://{path}"
        if not name:
            rig.record(records.Setting("actuator", actuator))
        elif path:
            assert rig.set_site(name, inventory=f"/{name}-{step}.json", actuator=actuator).error is None
        else:
            rig.unset_site(name)
        named = {site.name: site.actuator for site in rig.controls.all_sites}
        if path and named.get(served.get(path)) != actuator:
            served[path] = name
        for site, its in named.items():
            if its and its.startswith("kubernetes"):
                is_served = rig.controls.why_unserved("drain_host", f"{site}/h1".lstrip("/")) is None
                assert is_served == (served[its.removeprefix("kubernetes://")] == site)
