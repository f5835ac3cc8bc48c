"""Labels as real exporters send them."""

import pytest

from galewatch.ingest.subjects import Directory, Subjects
from galewatch.policy.schema import Labels


@pytest.fixture
def directory():
    known = Directory()
    known.update(
        {"h1": ["10.0.0.1", "fd00::1"], "h2": [], "odd:80": []},
        {
            "shop/web": {"shop/web-0": "h2", "10.0.0.1:8080": "h1"},
            "legacy": {},
            "shop/api": {"shop/api-x2k4q": "h1", "10.8.0.9:80": "h1", "second": "h2"},
        },
        {
            "shop/api": {
                "shop/api-x2k4q": "shop/api-x2k4q",
                "10.8.0.9:80": "shop/api-x2k4q",
                "second": "second",
            }
        },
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
        ("host", "node=h1 exported_node=h2", "h2"),
        ("host", "host=h1 node=h1 exported_node=new", "new"),
        ("host", "host=h1 exported_host=h2", "h2"),
        ("host", "node=h1 exported_node=h1 exported_exported_node=h2", "h2"),
        ("host", "node=h1 instance=h1:9091 exported_instance=h2:9100", "h2"),
        ("host", "host=h1 instance=h1:9091 exported_instance=h2:9100", "h2"),
        ("host", "host=h2 instance=h1:9091 exported_instance=627cc493", "h2"),
        ("host", "k8s_node_name=h2 instance=h1:8889", "h2"),
        ("host", "host.name=web-0 k8s.pod.name=web-0 k8s.node.name=h1", "h1"),
        ("host", "host.name=node-17 k8s.pod.name=collector-0 k8s.node.name=h1", "node-17"),
        ("tenant", "tenant=ops exported_tenant=acme", "acme"),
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
        ("instance", "namespace=shop service=api-http node=h1 instance=10.8.0.9:80", "shop/api h1"),
        ("service", "namespace=shop service=api-http instance=10.8.0.9:80", "shop/api"),
        ("instance", "namespace=shop service=api node=h1 instance=10.0.0.1:8080", "shop/web h1"),
        ("instance", "namespace=shop service=api pod=web-0", "shop/web h2"),
        ("service", "namespace=shop service=api instance=10.0.0.1:8080", "shop/api"),
        ("service", "namespace=mail service=inbox instance=10.8.0.9:80", "inbox"),
        ("service", "namespace=shop exported_service=cart service=api instance=10.8.0.9:80", "cart"),
        ("service", "namespace=shop pod=web-0", "shop/web"),
        ("service", "namespace=staging pod=legacy-0", "staging/legacy"),
    ],
)
def test_the_most_exact_label_names_the_subject(directory, of, labels, subject):
    assert named(directory, of, labels) == subject


KUBERNETES_SDK = "service.name=web k8s.namespace.name=shop k8s.node.name=h1"
CENTRAL_EXPORTER = "namespace=ops pod=exporter-0 node=h1 service=legacy endpoint=http exported_namespace=shop"


@pytest.mark.parametrize(
    ("labels", "instance"),
    [
        ("service=legacy host=h1", ("legacy", "h1", None)),
        ("service=legacy host=h1 pod=one", ("legacy", "h1", "one")),
        ("namespace=shop pod=web-0", ("shop/web", "h2", "shop/web-0")),
        ("instance=10.0.0.1:8080", ("shop/web", "h1", None)),
        ("namespace=shop pod=api-x2k4q", ("shop/api", "h1", "shop/api-x2k4q")),
        ("instance=10.8.0.9:80", ("shop/api", "h1", "shop/api-x2k4q")),
        ("namespace=shop pod=second", ("shop/api", "h2", "second")),
        ("service.name=shop/api service.instance.id=second", ("shop/api", "h2", "second")),
        ("namespace=shop pod=api-bbbbb node=h1 instance=10.8.0.9:80", ("shop/api", "h1", "shop/api-bbbbb")),
        (f"{KUBERNETES_SDK} k8s.pod.name=web-3 host.name=web-3", ("shop/web", "h1", "shop/web-3")),
        (f"{KUBERNETES_SDK} k8s.pod.name=web-3 host.name=h1", ("shop/web", "h1", "shop/web-3")),
        (f"{KUBERNETES_SDK} host.name=web-x2k4q", ("shop/web", "h1", "shop/web-x2k4q")),
        ("service.name=web k8s.namespace.name=shop host.name=web-0", ("shop/web", "h2", "shop/web-0")),
        (f"{CENTRAL_EXPORTER} exported_pod=web-0", ("shop/web", "h2", "shop/web-0")),
        (f"{CENTRAL_EXPORTER} exported_pod=web-3 exported_node=h2", ("shop/web", "h2", "shop/web-3")),
        (f"{CENTRAL_EXPORTER} exported_service=web exported_node=h2", ("shop/web", "h2", None)),
        (f"{CENTRAL_EXPORTER} exported_service=web", (None, None, None)),
        ("namespace=shop exported_namespace=shop pod=web-3 node=h1", ("shop/web", "h1", "shop/web-3")),
    ],
)
def test_a_pod_is_an_instance_and_an_exporters_own_pod_is_not(directory, labels, instance):
    pairs = dict(pair.split("=") for pair in labels.split())
    service, host, _, name = Subjects(Labels(), directory).reading(pairs).take("instance")
    assert (service, host, name) == instance


@pytest.mark.parametrize("successors_address", ["10.8.0.10:80", None])
def test_a_terminating_pods_address_is_not_taken_for_its_successor(directory, successors_address):
    def instance_at(address):
        labels = {"namespace": "shop", "service": "api", "node": "h1", "instance": address}
        return Subjects(Labels(), directory).reading(labels).take("instance")[3]

    leaving = [("shop/api", name, None, None) for name in ("shop/api-x2k4q", "10.8.0.9:80")]
    joining = [("shop/api", name, "h1", "new") for name in ("new", successors_address) if name]
    directory.update({}, {}, {}, leaving + joining)
    assert (instance_at("10.8.0.9:80"), directory.is_leaving("10.8.0.9:80")) == ("10.8.0.9:80", True)
    assert instance_at("10.8.0.77:80") == (successors_address and "10.8.0.77:80")
    assert instance_at("10.0.0.1:9000") is None  # The host's own address says nothing of which instance.


def test_an_id_that_two_services_use_names_neither_of_them(directory):
    directory.update({}, {"legacy": {"second": "h1"}}, {"legacy": {"second": "second"}})
    assert named(directory, "instance", "instance=second") == ""
    assert named(directory, "instance", "service=legacy instance=second") == "legacy h1"
    directory.update({}, {"legacy": {}})
    assert named(directory, "instance", "instance=second") == "shop/api h2"


def test_a_policy_that_orders_an_exported_label_itself_is_obeyed(directory):
    subjects = Subjects(Labels(node=["node", "exported_node"]), directory)
    assert subjects.take("host", {"node": "h1", "exported_node": "0"}) == (None, "h1", None)


def test_an_alias_follows_its_latest_owner(directory):
    directory.update({"h2": ["10.0.0.1"], "h1": None}, {"shop/web": {"shop/web-0": "odd:80"}})
    assert named(directory, "host", "instance=10.0.0.1:9100") == "h2"
    assert named(directory, "instance", "namespace=shop pod=web-0") == "shop/web odd:80"

    directory.update({"h2": None}, {"shop/web": None, "shop/api": None})
    assert directory.host_called == directory.owners == directory.instance_ids == {}
