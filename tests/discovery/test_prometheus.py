"""Targets' labels, as service discovery gives them."""

import pytest
from msgspec.json import encode

from galewatch.discovery.absences import Absences
from galewatch.discovery.handover import HandoverNotes
from galewatch.discovery.prometheus import ListMemory, inventory_of
from galewatch.discovery.table import InventoryTable
from galewatch.errors import InvalidInput
from galewatch.ingest.subjects import Directory, Subjects
from galewatch.policy.inventory import Host, Instance, parse_inventory
from galewatch.policy.schema import Labels

TARGETS = [
    {"instance": "10.0.0.1:9100", "node": "a"},
    {"instance": "10.0.0.1:8080", "service": "cache"},
    {"instance": "10.0.0.2:9100"},
    {"instance": "10.9.0.7:8080", "node": "a", "namespace": "shop", "pod": "web-5d8f7c9b6d-x2x7q"},
]


def informed():
    """The memory of a follower that doubts no first list."""
    return ListMemory(Absences(HandoverNotes({})))


def read(targets):
    active = [one if "labels" in one else {"labels": one} for one in targets]
    answer = {"status": "success", "data": {"activeTargets": active}}
    return parse_inventory(encode(inventory_of(encode(answer), InventoryTable(), Labels(), informed())))


def pod(name, health="up", node="a", **labels):
    """As a ServiceMonitor gives it: only service discovery knows the node."""
    labels |= {
        "instance": "10.9.0.7:8080",
        "namespace": "shop",
        "pod": name,
        "service": "web-http",
        "endpoint": "http",
    }
    discovered = {"__meta_kubernetes_pod_node_name": node, "__meta_kubernetes_pod_host_ip": "10.0.0.1"}
    return {"labels": labels, "discoveredLabels": discovered if node else {}, "health": health}


def test_each_targets_telemetry_matches_what_was_made_of_it():
    found, directory = read(TARGETS), Directory()
    pods = {s.id: {one.id: one.host for one in s.instances or ()} for s in found.services}
    directory.update({h.id: h.aliases for h in found.hosts}, pods)
    subjects = Subjects(Labels(), directory)

    assert [host.id for host in found.hosts] == ["10.0.0.2", "a"]
    assert [subjects.take("host", dict(target))[1] for target in TARGETS] == ["a", "a", "10.0.0.2", "a"]
    instances = [(service.id, *service.hosts) for service in found.services]
    assert instances == [("cache", "a"), ("shop/web", "a")]
    assert [subjects.take("instance", dict(target))[:2] for target in TARGETS[1::2]] == instances


@pytest.mark.parametrize(
    "target",
    [
        pod("web-0"),
        pod("web-0", node=""),
        {"instance": "10.0.0.9:6443", "service": "kubernetes", "endpoint": "https"},
        {"instance": "https://shop.example/health"},
        {"instance": "shop.example:443", "job": "blackbox-tcp"},
        {"labels": {"instance": "switch-7"}, "scrapeUrl": "http://snmp:9116/snmp?module=if&target=switch-7"},
        {"labels": {"instance": "172.17.0.4:80"}, "discoveredLabels": {"__meta_docker_container_id": "c0"}},
    ],
)
def test_pods_containers_and_probes_are_not_hosts(target):
    assert [host.id for host in read([TARGETS[0], target]).hosts] == ["a"]


def test_pods_are_instances_on_their_nodes_with_no_version():
    found = read([pod("web-0", version="canary"), pod("web-1", "down", version="stable")])
    (service,) = found.services

    agreed = {"endpoint": "http", "instance": "10.9.0.7:8080", "namespace": "shop", "service": "web-http"}
    assert found.hosts == [Host("a", "default", ("10.0.0.1",), labels=agreed)]
    assert service.instances == (Instance("shop/web-0", "a"), Instance("shop/web-1", "a", ready=False))
    assert (service.version, service.version_by_label) == ("", True)


def test_an_address_that_two_hosts_claim_is_neithers():
    found = read([{"instance": "10.0.0.1:9100", "node": node} for node in "ab"])
    assert [host.aliases for host in found.hosts] == [(), ()]


def test_the_systems_namespaces_and_whatever_says_so_are_protected():
    dns = {"node": "b", "namespace": "kube-system", "pod": "dns-0"}
    found = read(
        [{"node": "a", "protected": "true"}, dns, {"node": "b", "service": "till", "protected": "true"}]
    )
    protected = {one.id for one in (*found.hosts, *found.tenants, *found.services) if one.protected}
    assert protected == {"a", "kube-system", "kube-system/dns", "till"}


def test_deep_json_is_refused():
    text = b'{"data": {"activeTargets": [], "more": ' + b"[" * 100_000 + b"]" * 100_000 + b"}}"
    with pytest.raises(InvalidInput, match="not a list of Prometheus's targets"):
        inventory_of(text, InventoryTable(), Labels())


def test_their_order_changes_nothing():
    assert read(TARGETS[::-1]) == read(TARGETS)


def test_an_error_is_not_an_empty_list():
    with pytest.raises(InvalidInput, match="not a list of Prometheus's targets"):
        inventory_of(b'{"status": "error", "error": "starting"}', InventoryTable(), Labels())
