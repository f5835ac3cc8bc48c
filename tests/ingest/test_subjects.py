"""Labels as real exporters send them."""

import pytest

from galewatch.ingest.subjects import Directory, Subjects
from galewatch.policy.schema import Labels


@pytest.fixture
def directory():
    known = Directory()
    known.update(
        {"h1": ["10.0.0.1", "fd00::1"], "h2": [], "odd:80": []},
        {"shop/web": {"shop/web-0": "h2", "10.0.0.1:8080": "h1"}, "legacy": {}},
    )
    return known


def named(directory, of, labels):
    pairs = dict(pair.split("=") for pair in labels.split())
    return " ".join(filter(None, Subjects(Labels(), directory).take(of, pairs)))


@pytest.mark.parametrize(
    ("of", "labels", "subject"),
    [
        ("host", "instance=h1:9100", "h1"),
        ("host", "instance=10.0.0.1:9100", "h1"),
        ("host", "instance=[fd00::1]:9100", "h1"),
        ("host", "instance=odd:80", "odd:80"),
        ("host", "instance=new:9100", "new"),
        ("host", "node=h2 instance=10.0.0.1:8080", "h2"),
        ("host", "host=typo node=h2 instance=h1:9091", "typo"),
        ("host", "namespace=shop pod=web-0", ""),
        ("tenant", "namespace=shop", "shop"),
        ("tenant", "namespace=monitoring exported_namespace=shop", "shop"),
        ("tenant", "namespace=shop tenant=acme", "acme"),
        ("instance", "namespace=shop pod=web-0 instance=10.8.0.7:8080", "shop/web h2"),
        ("instance", "namespace=shop pod=web-0 service=web-metrics endpoint=http", "shop/web h2"),
        ("instance", "namespace=shop pod=web-0 service=web", "shop/web h2"),
        ("instance", "namespace=shop pod=web-0 service=behind-a-proxy", ""),
        ("instance", "namespace=shop pod=web-7d9f8b6c54-x2k4q node=h1", "shop/web h1"),
        ("instance", "namespace=shop pod=web-x2k4q node=h1", "shop/web h1"),
        ("instance", "namespace=shop pod=web-api-3 node=h1", "shop/web-api h1"),
        ("instance", "k8s.namespace.name=shop k8s.pod.name=web-3 k8s.node.name=h1", "shop/web h1"),
        ("instance", "job=web instance=10.0.0.1:8080", "shop/web h1"),
        ("instance", "service=legacy instance=h2:8080", "legacy h2"),
        ("instance", "service=legacy host=h1 namespace=shop pod=web-0", "legacy h1"),
        ("service", "namespace=shop pod=web-0", "shop/web"),
        ("service", "namespace=staging pod=legacy-0", "staging/legacy"),
    ],
)
def test_the_most_exact_label_names_the_subject(directory, of, labels, subject):
    assert named(directory, of, labels) == subject


def test_an_alias_follows_its_latest_owner(directory):
    directory.update({"h2": ["10.0.0.1"], "h1": None}, {"shop/web": {"shop/web-0": "odd:80"}})
    assert named(directory, "host", "instance=10.0.0.1:9100") == "h2"
    assert named(directory, "instance", "namespace=shop pod=web-0") == "shop/web odd:80"

    directory.update({"h2": None}, {"shop/web": None})
    assert directory.host_called == directory.instance_called == {}
