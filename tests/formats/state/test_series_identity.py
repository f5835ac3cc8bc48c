"""A sender whose subject is the same as under 0.6.0 has the same variant, so it ends what it began then."""

import pytest
from msgspec.json import encode

from galewatch.evidence.frames.variants import Origin, variant
from galewatch.ingest import otlp
from galewatch.ingest.directory import Directory
from galewatch.ingest.series import SeriesReader
from tests.ingest.decoding import POLICY, Decoded, attributes, metrics


def decoded(name, resource, own):
    point = {"timeUnixNano": "1000000000", "asDouble": 0, "attributes": attributes(**own)}
    body, directory = metrics({"name": name, "gauge": {"dataPoints": [point]}}, **resource), Directory()
    directory.update({"h0": [], "h1": []}, {})
    return Decoded(otlp.decode_metrics(encode(body), SeriesReader(POLICY, directory), as_json=True))


POD = {"exported_pod": "web-x7k2p", "exported_instance": "h0:80", "host": "h0"}


@pytest.mark.parametrize(
    ("name", "resource", "own", "hashed", "as_scrapers"),
    [
        ("burn_in", {"host.name": "h0"}, {"node": "h0"}, {}, {"node": "h0"}),
        ("burn_in", {"host": "h0"}, {"host.name": "h0"}, {}, {"host.name": "h0"}),
        (
            "burn_in",
            {"host.name": "h1"},
            {"node": "h0"},
            {},
            {"host.name": "h1", "node": "h0", "exported_node": "h0"},
        ),
        ("error_rate", {"service.name": "web", "host.name": "h0"}, {"node": "h0"}, {}, {"node": "h0"}),
        (
            "error_rate",
            {"service": "web", "host": "h0"},
            {"service.name": "web"},
            {"service.name": "web"},
            {},
        ),
        ("error_rate", {"service": "web"} | POD, {}, {}, POD),
        (
            "error_rate",
            {"service": "web", "host": "h0", "pod": "web-x7k2p"},
            {"host.name": "web-x7k2p"},
            {},
            {"pod": "web-x7k2p", "host.name": "web-x7k2p"},
        ),
        ("launch", {"tenant": "t"}, {"namespace": "t"}, {"namespace": "t"}, {}),
        ("launch", {"tenant": "t", "exported_namespace": "t"}, {}, {"exported_namespace": "t"}, {}),
    ],
)
def test_it_hashes_the_labels_that_0_6_0_did(name, resource, own, hashed, as_scrapers):
    assert decoded(name, resource, own).variants == [variant(Origin.SCRAPE, hashed, None, as_scrapers)]


@pytest.mark.parametrize("name", ["hw_errors", "error_rate"])
def test_two_senders_that_report_on_one_node_stay_apart(name):
    one, other = (decoded(name, {"host.name": by, "service": "web"}, {"node": "h0"}) for by in ("h1", "h2"))
    assert one.events == other.events and one.events[0].host == "h0"
    assert one.variants != other.variants
