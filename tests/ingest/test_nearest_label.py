"""Whatever a sender says of itself, a series that names its subject is about that subject."""

import random

import pytest
from msgspec.json import encode

from galewatch.evidence.frames.variants import Origin
from galewatch.ingest import otlp
from galewatch.ingest.directory import Directory
from galewatch.ingest.series import SeriesReader
from tests.ingest.decoding import POLICY, Decoded, attributes, metrics

SENDERS_LABELS = [
    {"service": "probe", "service.name": "probe"},
    {"host": "box0", "host.name": "box0"},
    {"node": "box0", "k8s.node.name": "box0"},
    {"pod": "probe-0", "k8s.pod.name": "probe-0"},
    {"namespace": "ops", "k8s.namespace.name": "ops"},
    {"instance": "10.8.0.1:80"},
    {"service.instance.id": "ops/probe-0"},
    {"tenant": "platform"},
    {"endpoint": "http"},
]
WEB = {"service": "shop/web", "host": "box6", "instance": "shop/web-0"}
SERIES = [
    ("hw_errors", {"host": "box6"}, {"host": "box6"}),
    ("hw_errors", {"node": "box6"}, {"host": "box6"}),
    ("hw_errors", {"instance": "box6:9100"}, {"host": "box6"}),
    ("hw_errors", {"instance": "unknown:9100"}, {"host": "unknown"}),
    ("quota_used", {"tenant": "acme"}, {"tenant": "acme"}),
    ("quota_used", {"namespace": "shop"}, {"tenant": "shop"}),
    ("error_rate", {"namespace": "shop", "pod": "web-0"}, WEB),
    ("error_rate", {"namespace": "shop", "pod": "web-0", "node": "box6"}, WEB),
    ("error_rate", {"instance": "10.8.0.6:80"}, WEB),
    (
        "error_rate",
        {"namespace": "shop", "pod": "web-9", "node": "box0"},
        {"service": "shop/web", "host": "box0", "instance": "shop/web-9"},
    ),
    ("error_rate", {"service": "api", "node": "box7"}, {"service": "api", "host": "box7"}),
    ("error_rate", {"service": "api", "host": "box7"}, {"service": "api", "host": "box7"}),
    ("deploy", {"namespace": "shop", "pod": "web-0"}, {"service": "shop/web"}),
    ("deploy", {"service": "api"}, {"service": "api"}),
]


@pytest.fixture
def reader():
    directory = Directory()
    pods = {
        "ops/probe": ("ops/probe-0", "10.8.0.1:80", "box0"),
        "shop/web": ("shop/web-0", "10.8.0.6:80", "box6"),
    }
    directory.update(
        {"box0": [], "box6": [], "box7": []},
        {"probe": {}, "api": {}} | {name: {pod: host, at: host} for name, (pod, at, host) in pods.items()},
        {name: {pod: pod, at: pod} for name, (pod, at, _) in pods.items()},
    )
    return SeriesReader(POLICY, directory)


def subject(event):
    return {
        role: name for role in ("service", "host", "tenant", "instance") if (name := getattr(event, role))
    }


def scraped(reader, signal, sender, own):
    return reader.read(
        signal, sender | {f"exported_{key}": value for key, value in own.items()}, Origin.SCRAPE
    )


def scraped_with_up(reader, signal, sender, own):
    """Only its target's `up` shows that a `tenant` beside an `exported_namespace` is the scraper's."""
    if "tenant" in sender and signal == "quota_used":
        sender = {"job": "probe", "instance": "10.8.0.1:80"} | sender
        reader.hear_up(dict(sender), 1, 1)
    return scraped(reader, signal, sender, own)


def point(reader, signal, sender, own):
    points = [{"timeUnixNano": 1, "asInt": 1, "attributes": attributes(**own)}]
    body = encode(metrics({"name": signal, "gauge": {"dataPoints": points}}, **sender))
    return Decoded(otlp.decode_metrics(body, reader, as_json=True)).events[0]


def record(reader, signal, sender, own):
    records = [
        {"timeUnixNano": 1, "eventName": signal, "body": {"intValue": 1}, "attributes": attributes(**own)}
    ]
    logs = {"resource": {"attributes": attributes(**sender)}, "scopeLogs": [{"logRecords": records}]}
    return Decoded(otlp.decode_logs(encode({"resourceLogs": [logs]}), reader, as_json=True, now=1)).events[0]


@pytest.mark.parametrize("route", [scraped_with_up, point, record])
@pytest.mark.parametrize(("signal", "own", "expected"), SERIES)
def test_a_senders_labels_never_change_the_subject(reader, route, signal, own, expected):
    rng = random.Random(0)
    for _ in range(100):
        sender = dict(rng.choice(list(role.items())) for role in SENDERS_LABELS if rng.random() < 0.5)
        assert subject(route(reader, signal, sender, own)) == expected, sender


@pytest.mark.parametrize("route", [scraped, point])
def test_a_series_that_repeats_its_senders_namespace_keeps_its_tenant(reader, route):
    sender = {"tenant": "acme", "namespace": "shop"}
    assert subject(route(reader, "quota_used", sender, {"namespace": "shop"})) == {"tenant": "acme"}


@pytest.mark.parametrize("route", [scraped, point])
def test_a_sender_that_reports_on_its_own_pods_still_names_their_service(reader, route):
    found = route(reader, "error_rate", {"service": "api", "host": "box7"}, {"pod": "api-x2k4q"})
    assert subject(found) == {"service": "api", "host": "box7", "instance": "api-x2k4q"}


@pytest.mark.parametrize("name", ["attempt", "written_on", "evicting-turn", "scaled_0a1b2c3d"])
@pytest.mark.parametrize("prefix", ["galewatch_io_", "label_galewatch_io_", "galewatch.io/"])
def test_the_actuators_label_leaves_a_series_in_its_family(reader, prefix, name):
    def family(labels):
        traits = reader.read("hw_errors", {"node": "box6", "disk": "a"} | labels, Origin.SCRAPE).traits
        return int.from_bytes(traits[:8], "little") >> 48

    assert family({}) == family({prefix + name: "1.7.1"}) != family({"disk": "b"})


@pytest.mark.parametrize("route", [scraped, point, record])
@pytest.mark.parametrize("own", [{"namespace": "shop", "pod": "web-0"}, {"instance": "10.8.0.6:80"}])
@pytest.mark.parametrize(
    "place", [{"host": "box0"}, {"node": "box0"}, {"instance": "box0:9400", "pod": "probe-0"}]
)
def test_a_hosts_signal_goes_to_the_host_of_the_instance_that_it_names(reader, route, own, place):
    rng = random.Random(0)
    for _ in range(50):
        sender = dict(rng.choice(list(role.items())) for role in SENDERS_LABELS if rng.random() < 0.5)
        assert subject(route(reader, "hw_errors", sender | place, own)) == {"host": "box6"}, sender


@pytest.mark.parametrize("route", [scraped, point])
def test_a_hosts_signal_stays_with_its_sender_only_if_its_pod_was_never_listed(reader, route):
    def host_for(pod):
        event = route(reader, "hw_errors", {"node": "box0"}, {"namespace": "shop", "pod": pod})
        return event.host

    assert [host_for("web-0"), host_for("job-1")] == ["box6", "box0"]
    reader._directory.update(
        {}, {"shop/web": {"shop/web-1": "box7"}}, {"shop/web": {"shop/web-1": "shop/web-1"}}
    )
    assert [host_for("web-0"), host_for("web-1")] == [None, "box7"]


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_kept_reading_notices_that_its_service_has_begun_to_list_addresses(is_renamed):
    directory = Directory()
    directory.update({"box6": []}, {"web": {"web-0": "box6"}}, {"web": {"web-0": "web-0"}})
    reader, sender = (
        SeriesReader(POLICY, directory),
        {"service": "web", "node": "box6", "instance": "10.8.0.9:80"},
    )
    assert point(reader, "error_rate", sender, {}).instance is None
    if is_renamed:
        directory.update({}, {}, renamed=[("web", "10.8.0.6:80", "box6", "web-0")])
    else:
        names = "web-0", "10.8.0.6:80"
        directory.update({}, {"web": dict.fromkeys(names, "box6")}, {"web": dict.fromkeys(names, "web-0")})
    assert point(reader, "error_rate", sender, {}).instance == "10.8.0.9:80"
