"""Targets' labels, as service discovery gives them."""

import pytest
from msgspec.json import encode

from galewatch.discovery.prometheus import inventory_of
from galewatch.discovery.source import NOTHING
from galewatch.errors import InvalidInput
from galewatch.ingest.subjects import Directory, Subjects
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.schema import Labels

TARGETS = [
    {"instance": "10.0.0.1:9100", "node": "a"},
    {"instance": "10.0.0.1:8080", "service": "cache"},
    {"instance": "10.0.0.2:9100"},
    {"instance": "10.9.0.7:8080", "node": "a", "namespace": "shop", "pod": "web-5d8f7c9b6d-x2x7q"},
]


def read(targets):
    answer = {"status": "success", "data": {"activeTargets": [{"labels": labels} for labels in targets]}}
    return parse_inventory(encode(inventory_of(encode(answer), NOTHING, Labels())))


def test_each_targets_telemetry_matches_what_was_made_of_it():
    found, directory = read(TARGETS), Directory()
    directory.update({h.id: h.aliases for h in found.hosts}, {s.id: s.aliases for s in found.services})
    subjects = Subjects(Labels(), directory)

    assert [host.id for host in found.hosts] == ["10.0.0.2", "a"]
    assert [subjects.take("host", dict(target))[1] for target in TARGETS] == ["a", "a", "10.0.0.2", "a"]
    instances = [(service.id, *service.hosts) for service in found.services]
    assert instances == [("cache", "a"), ("shop/web", "a")]
    assert [subjects.take("instance", dict(target))[:2] for target in TARGETS[1::2]] == instances


def test_their_order_changes_nothing():
    assert read(TARGETS[::-1]) == read(TARGETS)


def test_an_error_is_not_an_empty_list():
    with pytest.raises(InvalidInput, match="not a list of Prometheus's targets"):
        inventory_of(b'{"status": "error", "error": "starting"}', NOTHING, Labels())
