"""What gateways take slowly, or not at all."""

import msgspec
import pytest

from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gateway.intake.admission import UNBOOKED_SHARE
from galewatch.gateway.intake.costs import WORK_S
from galewatch.log.raft.ration import StatementRation
from galewatch.log.requests import Declined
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


@still_open("bug 785: the ration of facts is the same for a fleet of any size")
def test_785_a_fact_for_each_of_600_000_subjects_can_be_scraped_every_15_s():
    book, booked_s = StatementRation().book, 600_000 / 15 * WORK_S["fact"] - UNBOOKED_SHARE
    assert not any(isinstance(book({"fact": booked_s}, second), Declined) for second in range(120))
