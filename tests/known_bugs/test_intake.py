"""What gateways take slowly, or not at all."""

import msgspec
import pytest

from galewatch.evidence.frames.index import SeriesIndex
from galewatch.policy.inventory import Inventory
from galewatch.policy.world import World
from tests.cluster import small_inventory
from tests.ingest.decoding import POLICY
from tests.known_bugs.test_what_fixes_left import still_open


@pytest.mark.parametrize(
    "more",
    [{}, pytest.param({"labels": {"disk": "sda"}}, marks=still_open("bug 796: lines.c reads no labels"))],
)
def test_796_a_healthy_line_of_json_becomes_no_python_object(more, monkeypatch):
    catalog = World.of(POLICY, msgspec.convert(small_inventory(), Inventory)).catalog
    index, decoded = SeriesIndex(catalog, POLICY.signals), []
    decode = index._decode
    monkeypatch.setattr(index, "_decode", lambda body: decoded.append(body) or decode(body))
    event = {"ts": 1_800_000_000, "signal": "hw_errors", "host": catalog.hosts[0], "value": 0, **more}
    index.rows_of_lines(msgspec.json.Encoder().encode_lines([event] * 100))
    assert not decoded
