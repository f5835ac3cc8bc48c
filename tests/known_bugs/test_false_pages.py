"""Plain use that pages, or pages twice. A real Prometheus answers the shipped queries."""

from importlib.resources import files

import yaml

from galewatch.backtest.runbook_tests.play import play
from galewatch.backtest.runbook_tests.story import read_story
from tests.gate.pods import Web, pods
from tests.gate.rig import policy_with
from tests.known_bugs.staging import given, with_control
from tests.runbooks.test_unit_tests import RUNBOOKS, with_prometheus  # noqa: F401

# ruff: noqa: F811

NODES = [f"node-{number}" for number in range(9)]
FLEET = {"hosts": [{"id": node, "rack": "r"} for node in NODES], "tenants": [{"id": "shop"}], "services": []}


def starter():
    return files("galewatch.policy").joinpath("starter.yaml").read_text()


def misses_of(folder, policy, series, *expect, inventory=FLEET):
    """`series` has each one's values, 30 s apart."""
    (folder / "policy.yaml").write_text(policy)
    story = {
        "inventory": inventory,
        "interval": "30s",
        "series": [{"series": name, "values": values} for name, values in series.items()],
        "expect": list(expect),
    }
    (file := folder / "story.test.yaml").write_text(yaml.safe_dump(story))
    return play(read_story(file))


def pages_in(misses):
    return [key for miss in misses for key in miss.pages]


@with_control("cordoned", 0, 1, "5091: a series that the query leaves out counts as silent")
def test_5091_a_cordon_of_a_healthy_node_pages_nobody(tmp_path, with_prometheus, cordoned):
    ready = 'kube_node_status_condition{node="%s",condition="Ready",status="true"}'
    series = {ready % node: "1x30" for node in NODES}
    series['kube_node_spec_unschedulable{node="node-5"}'] = f"0x8 {cordoned}x21"
    pages = pages_in(misses_of(tmp_path, starter(), series, {"at": "14m", "pages": []}))
    given(set(pages) <= {"blind node_ready"})
    assert not pages


@with_control("step", 100, 0, "5091: a ratio of no requests has no value, and counts as silent")
def test_5091_pods_that_get_no_requests_page_nobody(tmp_path, with_prometheus, step):
    instances = [{"id": f"shop/web-{number}", "host": NODES[0]} for number in range(12)]
    service = {"id": "shop/web", "tenant": "shop", "group": "g", "version": "v1", "instances": instances}
    requests = (
        'istio_requests_total{reporter="destination",response_code="200",namespace="shop",pod="web-%d"}'
    )
    series = {requests % number: f"0+100x11 1200+{step if number < 2 else 100}x20" for number in range(12)}
    policy, inventory = (RUNBOOKS / "success-rate.yaml").read_text(), FLEET | {"services": [service]}
    pages = pages_in(misses_of(tmp_path, policy, series, {"at": "15m", "pages": []}, inventory=inventory))
    given(set(pages) <= {"blind success_rate"})
    assert not pages


@with_control("more_kinds", 0, 1, "5091: each kind of rollback is a source, and sources count as targets")
def test_5091_one_failing_canary_is_paged_once(more_kinds):
    abort = (
        "abort_canary: {target: service, verb: rollback_deploy, reverts_deploy_within_s: 900,"
        " when: [{condition: service_errors, is: firing}]}"
    )
    web = Web(6, old := pods("v1", range(6)), policy_with(actions=[abort] * more_kinds))
    web.scrape(old)
    web.deploy("v2")
    web.update(canary := pods("v2", [0]))
    web.scrape(old, canary, times=40)
    given(list(web.pages) == ["deploy too few"])
    assert "more)" not in web.pages["deploy too few"].summary
