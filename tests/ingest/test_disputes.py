"""Where labels disagree about the subject, the right one is blamed or nobody is, and a person is told."""

import json

import msgspec
import pytest

from galewatch.evidence.frames.index import SeriesIndex
from galewatch.ingest import otlp, remote_write
from galewatch.ingest.directory import Directory
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.series import SeriesReader
from galewatch.policy.catalog import STRAY
from galewatch.policy.inventory import Inventory
from galewatch.policy.schema import Labels
from galewatch.policy.world import World
from tests.cluster import small_inventory
from tests.ingest.decoding import POLICY, Decoded, attributes, metrics, write_request

DISPUTED = "disputed"


def new_reader(policy=POLICY):
    directory = Directory()
    hosts = {"h0": [], "h3": [], "h7": ["10.0.0.7"], "localhost": []}
    web = {"web-0": "h7", "10.8.0.7:80": "h7"}
    directory.update(hosts, {"web": web, "api": {}}, {"web": dict.fromkeys(web, "web-0")})
    return SeriesReader(policy, directory)


def pairs(text):
    return dict(pair.split("=") for pair in text.split())


def blamed(send):
    """Whom the third request blames. It must page exactly if that is nobody."""
    last = [Decoded(send()) for _ in range(3)][-1]
    event = last.events[0]
    names = " ".join(filter(None, (event.service, event.host, event.tenant)))
    assert list(last.notices) == ([] if names else [f"disputed {event.signal}"])
    return names or DISPUTED


def collected(signal, resource, own="", reader=None):
    points = [{"timeUnixNano": 1, "asInt": 50, "attributes": attributes(**pairs(own))}]
    body = json.dumps(metrics({"name": signal, "gauge": {"dataPoints": points}}, **pairs(resource))).encode()
    reader = reader or new_reader()
    return blamed(lambda: otlp.decode_metrics(body, reader, as_json=True))


def write(reader, signal, labels, up=None):
    series = [(signal, pairs(labels), [50]), *([("up", pairs(up), [1])] if up else [])]
    return remote_write.decode_remote_write(write_request(*series), reader, RuleDetector())


def target(address, server="server.address", job="node"):
    return f"service.name={job} service.instance.id={address} {server}={address.rpartition(':')[0]}"


@pytest.mark.parametrize(
    ("signal", "resource", "own", "subject"),
    [
        ("hw_errors", f"{target('h7:9100')} host.name=h0", "", "h7"),
        ("burn_in", f"{target('10.0.0.7:9400', 'net.host.name')} host.name=h0", "", "h7"),
        ("hw_errors", target("h7:9100"), "", "h7"),
        ("hw_errors", f"{target('h7:9100')} host.name=collector-7x2kq k8s.node.name=h7", "", "h7"),
        ("hw_errors", f"{target('10.9.9.9:9100')} host.name=h0 k8s.node.name=h7", "", "h7"),
        ("hw_errors", f"{target('h7:9400')} host.name=h0", "pod=unlisted", "h7"),
        ("hw_errors", f"{target('h7:8080')} host.name=h0", "node=h3", "h3"),
        ("hw_errors", f"{target('10.9.9.9:8080')} host.name=h0", "node=h3", "h3"),
        ("error_rate", f"{target('h7:8080', job='api')} host.name=h0", "", "api h7"),
        ("error_rate", f"{target('10.8.0.7:80', job='web')} host.name=h0", "", "web h7"),
        # An agent that scrapes its own host.
        ("hw_errors", "service.name=node service.instance.id=localhost:9100 host.name=h0", "", "h0"),
        ("hw_errors", f"{target('10.8.0.7:80')} host.name=h7", "", "h7"),
        ("hw_errors", f"{target('H0.example.com:9100')} host.name=h0", "", "h0"),
        ("hw_errors", f"{target('host.docker.internal:9100')} host.name=h0", "", "h0"),
        ("hw_errors", f"{target('h01.example.com:9100')} host.name=h0", "", DISPUTED),
        # A client's point names the server that it calls.
        ("error_rate", "service.name=api host.name=h0", "server.address=h7", "api h0"),
        ("hw_errors", f"{target('10.9.9.9:9100')} host.name=h0", "", DISPUTED),
        ("hw_errors", f"{target('h7:9100')} host.name=h0 k8s.node.name=h0", "", DISPUTED),
        ("hw_errors", f"{target('h7:9400')} host=h0", "", DISPUTED),
        ("hw_errors", "host.name=h0 k8s.node.name=h7", "", DISPUTED),
        ("hw_errors", "host.name=h0 server.address=h7", "", DISPUTED),
        ("error_rate", "service.name=api host.name=h0 service.instance.id=h7:80", "", DISPUTED),
    ],
)
def test_a_collectors_own_host_is_not_blamed_for_what_it_scrapes(signal, resource, own, subject):
    assert collected(signal, resource, own) == subject


def test_a_policy_that_reads_no_address_keeps_the_detected_host():
    reader = new_reader(msgspec.structs.replace(POLICY, labels=Labels(address=[])))
    assert collected("hw_errors", f"{target('10.9.9.9:9100')} host.name=h0", reader=reader) == "h0"


PROXY, EXPORTER = "job=proxy instance=10.8.0.9:90 namespace=monitoring", "job=central instance=10.8.0.9:90"


@pytest.mark.parametrize(
    ("signal", "added", "own", "without_up", "with_up"),
    [
        ("quota_used", PROXY, "tenant=acme exported_namespace=edge", DISPUTED, "acme"),
        ("quota_used", f"{PROXY} tenant=ops", "exported_namespace=shop", DISPUTED, "shop"),
        ("quota_used", f"{PROXY} tenant=monitoring", "exported_namespace=shop", "shop", "shop"),
        ("quota_used", PROXY, "tenant=monitoring exported_namespace=edge", "edge", "monitoring"),
        ("quota_used", PROXY, "tenant=acme exported_namespace=monitoring", "acme", "acme"),
        ("hw_errors", f"{EXPORTER} host=h0", "node=h7", DISPUTED, "h7"),
        ("hw_errors", f"{EXPORTER} node=h0", "host=h7", DISPUTED, "h7"),
        ("hw_errors", f"{EXPORTER} node=h0", "host=h7 exported_node=h3", DISPUTED, DISPUTED),
        ("hw_errors", f"{EXPORTER} node=h0 host=h0", "exported_node=h3", "h3", "h3"),
        ("hw_errors", "job=node instance=h7:9100 host=h0", "", DISPUTED, DISPUTED),
        ("hw_errors", "job=node instance=h7:9100", "host=h3", DISPUTED, "h3"),
        ("hw_errors", "job=central instance=h0", "node=h7", DISPUTED, "h7"),
        ("hw_errors", "job=node instance=h7 host=h0", "", DISPUTED, DISPUTED),
        ("hw_errors", "job=node instance=h7 node=h0", "", DISPUTED, DISPUTED),
        ("hw_errors", "job=central instance=h0 node=h0", "node=h7", DISPUTED, "h7"),
        ("hw_errors", "job=ipmi instance=h0:9290", "host=h7", DISPUTED, "h7"),
        ("hw_errors", "job=gpu instance=h7:9400 host=h0", "", DISPUTED, DISPUTED),
        ("hw_errors", "job=node instance=localhost:9100 host=h7", "", "h7", "h7"),
    ],
)
def test_a_targets_up_tells_the_scrapers_labels_from_the_series_own(signal, added, own, without_up, with_up):
    reader = new_reader()
    assert blamed(lambda: write(reader, signal, f"{added} {own}")) == without_up
    assert blamed(lambda: write(reader, signal, f"{added} {own}", added)) == with_up


@pytest.mark.parametrize("address", ["h7", "h7:9400", "10.0.0.7:9400"])
def test_a_host_that_the_scraper_adds_is_not_blamed_for_an_instance_that_names_another(address):
    reader, labels = new_reader(), f"job=node instance={address} host=h0"
    write(reader, "hw_errors", labels, labels)
    assert blamed(lambda: write(reader, "hw_errors", labels, labels)) == DISPUTED


def test_nobody_is_paged_for_an_up_that_comes_in_the_next_request():
    reader, labels = new_reader(), f"{PROXY} tenant=acme exported_namespace=edge"
    assert not any(write(reader, "quota_used", labels, up).notices for up in (None, PROXY, None, None))


def test_a_label_that_the_scraper_begins_to_add_does_not_stay_the_series_own():
    reader, labels = new_reader(), f"{PROXY} tenant=ops exported_namespace=shop"
    write(reader, "quota_used", labels, PROXY)
    write(reader, "quota_used", labels)
    assert blamed(lambda: write(reader, "quota_used", labels, f"{PROXY} tenant=ops")) == "shop"


@pytest.mark.parametrize("labels", ["host=h0 node=h3", "host=h0 exported_pod=web-0"])
def test_the_gate_does_not_fall_back_on_a_label_that_was_ruled_out(labels):
    reader, world = new_reader(), World.of(POLICY, msgspec.convert(small_inventory(), Inventory))
    reader._directory.update({}, {"web": {}})  # Its pod is terminating.
    index = SeriesIndex(world.catalog, POLICY.signals)
    assert write(reader, "hw_errors", labels).rows(index, Directory()).series.tolist() == [STRAY]
