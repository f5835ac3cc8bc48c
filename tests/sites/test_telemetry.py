"""Which site pushed telemetry and queries' answers reach, and what each site's silence means."""

import pytest

from galewatch.backtest.reread import directory_of
from galewatch.errors import InvalidInput
from galewatch.evidence.causes import Culprit
from galewatch.evidence.conditions.conditions import State
from galewatch.gateway.backend.site_tables import SeriesSites
from galewatch.ingest.directories import Directories
from galewatch.ingest.site_routes import SiteRoutes
from galewatch.policy.catalog import STRAY
from galewatch.replica.causes.graph import Graph
from galewatch.replica.causes.witnesses import Draws
from tests.sites.rig import HOSTS, ROUTES, SitesRig
from tests.sites.test_isolation import POLICY

SITES = {"east": {}, "west": {"match": "cluster=west"}, "north": {"match": "region=~n.*"}}


@pytest.fixture(scope="module")
def shared_rig():
    return SitesRig(**SITES)


@pytest.fixture
def rig():
    return SitesRig(POLICY.encode() % 90, **SITES)


def subject_of(rig, rows):
    """The whole id of the one row's service or host, or None if it is unmatched."""
    if rows.series[0] == STRAY:
        return None
    _, service, host, _ = rig.gate.world.catalog.keys_of(rows.series[:1])[0]
    return service or host


@pytest.mark.parametrize("route", [*ROUTES, "alerts"])
@pytest.mark.parametrize(
    ("addressed", "labels", "subject"),
    [
        (None, {}, "h1"),
        (None, {"cluster": "east", "site": "east"}, "h1"),
        ("east", {}, "east/h1"),
        (None, {"cluster": "west"}, "west/h1"),
        (None, {"k8s_cluster_name": "west"}, "west/h1"),
        ("west", {}, "west/h1"),
        (None, {"region": "nordic"}, "north/h1"),
        ("east", {"cluster": "west"}, None),
        (None, {"cluster": "west", "region": "nordic"}, None),
        ("west", {"cluster": "south"}, None),
        (None, {"host": "east/h1"}, None),
        ("west", {"host": "east/h1"}, None),
        ("east", {"host": "east/h1"}, None),
    ],
)
def test_pushed_telemetry_reaches_only_the_one_site_that_it_names(
    shared_rig, route, addressed, labels, subject
):
    rows = shared_rig.rows(route, "hw_errors", [({"host": "h1"} | labels, 1)], addressed)
    assert subject_of(shared_rig, rows) == subject


@pytest.mark.parametrize(("site", "prefix"), [(None, ""), ("east", "east/")])
def test_aliases_and_pods_names_hold_within_a_site(shared_rig, site, prefix):
    for signal, labels, subject in (
        ("hw_errors", {"instance": "10.0.0.2:9100"}, "h2"),
        ("error_rate", {"instance": "10.1.0.2:80"}, "shop/api"),
        ("error_rate", {"namespace": "shop", "pod": "api-1"}, "shop/api"),
    ):
        assert (
            subject_of(shared_rig, shared_rig.rows("remote_write", signal, [(labels, 1)], site))
            == prefix + subject
        )


def test_a_match_that_only_excludes_takes_no_series_that_lacks_its_label():
    routes = SiteRoutes({"east": ("cluster!=west",)})
    assert [routes.site_for(labels, None) for labels in ({"job": "a"}, {"cluster": "b"})] == ["", "east"]


def test_one_sites_up_is_not_taken_for_anothers(shared_rig):
    labels = {"job": "node", "instance": "localhost:9100", "host": "h1"}
    targets = {
        shared_rig.rows("remote_write", "up", [(labels, 0)], site).targets.item(0)
        for site in (None, "east", "west")
    }
    assert len(targets) == 3


def test_a_gateway_may_hear_of_a_site_after_its_subjects(shared_rig):
    topology, late = shared_rig.gate.world.topology, Directories()
    late.update(
        {host: topology.host_aliases(host) for host in topology.targets["host"]},
        {service: topology.service_aliases(service) for service in topology},
        {service: topology.instance_aliases(service) for service in topology},
    )
    late.follow_sites(SITES)
    for site in "", *SITES:
        ours, theirs = late.at(site), directory_of(topology).at("")
        for table in "hosts", "host_called", "services", "instance_ids", "owners":
            assert getattr(ours, table) == getattr(theirs, table)


def test_a_pod_in_a_namespace_with_its_sites_name_keeps_its_id():
    directories = Directories(["prod"])
    directories.update({}, {"prod/prod/api": {}})
    for host, id_ in ("prod/h1", "prod/api-1"), (None, None):
        names = "prod/api-1", "prod/10.0.0.1:80"
        directories.update({}, {}, renamed=[("prod/prod/api", name, host, id_) for name in names])
        assert directories.at("prod").services["prod/api"] == (
            {"prod/api-1": "h1", "10.0.0.1:80": "h1"} if host else {}
        )


def state(rig, condition, host):
    world = rig.gate.world
    series = world.series_named(world.policy.conditions[condition].signal, None, host, None, None)
    return rig.gate.observations.reading(series, condition).state


def test_a_failed_or_empty_answer_ends_only_its_own_sites_series(rig):
    for _ in range(3):
        rig.wait(10)
        for site in "", "east", "west":
            rig.answer(site, "heat", {"h1": 99})
    rig.answer("east", "heat", {}, "it cannot be reached")
    rig.answer("", "heat", {})
    assert [state(rig, "hot", host) is State.FIRING for host in ("h1", "east/h1", "west/h1")] == [
        False,
        False,
        True,
    ]


def test_a_rule_that_cannot_be_evaluated_unjudges_only_its_own_sites_alerts(rig):
    rig.configure(
        POLICY.replace(
            "2, fires: {above: 10}, clears: {below: 1}", "1, fires: {above: 0.5}, clears: {below: 0.5}"
        ).encode()
        % 90
    )
    for site in None, "east":
        rig.push("alerts", "errors", [({"host": "h1"}, 1)], site)
    rig.wait(1)
    rig.push("alerts", "errors", [({}, None)], "east")
    assert [state(rig, "faulty", host) for host in ("h1", "east/h1")] == [State.FIRING, State.UNKNOWN]


def test_a_site_that_is_cut_off_is_blind_and_its_hosts_are_not_taken_for_dead(rig):
    for step in range(20):
        rig.wait(10)
        for site in (None, "east", "west") if step < 5 else (None, "west"):
            alive = HOSTS[site == "west" and step >= 5 :]
            rig.push("lines", "beat", [({"host": host}, 1) for host in alive], site)
            rig.push("lines", "errors", [({"host": host}, 0) for host in HOSTS], site)
    dead = [host for host in rig.gate.world.targets["host"] if state(rig, "dead", host) is State.FIRING]
    assert dead == ["west/h0"]
    assert [key for key in rig.pages if key.startswith("blind errors")] == ["blind errors east"]


def test_a_cause_is_sought_and_accepted_only_at_the_failing_services_site(shared_rig):
    world = shared_rig.gate.world
    graph, sites = Graph.of(world.topology), world.topology.sites.numbers
    draws = Draws(graph, seed=7)
    for site, service in ("", "shop/api"), ("east", "east/shop/api"):
        assert [graph.services[slot] for slot in draws.services(site, sites)] == [service]
    culprits = [
        ("fleet", "east"),
        ("host", "east/h1"),
        ("fleet", ""),
        ("fleet", "west"),
        ("host", "h1"),
        ("rack", "west/r0"),
    ]
    assert [Culprit(*culprit).could_explain("east/shop/api", world) for culprit in culprits] == [True] * 2 + [
        False
    ] * 4


def test_columns_that_are_sent_for_one_site_hold_no_series_of_another(shared_rig):
    index, sites = shared_rig.gateway()[2], SeriesSites()
    own = [("hw_errors", None, "east/h1", None), ("error_rate", "east/shop/api", "east/h1", None)]
    western = "hw_errors", None, "west/h1", None
    sites.check(index, index.find(own), "east")
    sites.check(index, index.find([western]), "west")
    for foreign in western, ("quota_used", None, None, "shop"):
        with pytest.raises(InvalidInput, match=r"row 3: .* not of the site east"):
            sites.check(index, index.find([*own, foreign]), "east")
