"""Values that a query holds between samples, and series that are always late."""

import math

import pytest

from galewatch.ingest.queries import decode_answer
from galewatch.ingest.scrape_dates import Measurement
from tests.runbooks.asking import POLICY, serving, states
from tests.runbooks.gateway import Gateway

HISTORY = {
    'heat{host="h0"}': [50, 50, 50, 24, 23, 22, 21],
    'errs{host="h0",of="local"}': [0] * 40,
    'errs{host="h0",of="cloud"}': [50] * 40,
}


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    with serving(tmp_path_factory.mktemp("prometheus"), HISTORY) as ask:
        yield ask


def test_a_rare_sample_is_not_read_again_after_an_outage():
    gateway = Gateway(POLICY.replace("fires:", "samples: 1, fires:") % "last_over_time(backup_age[1d])")

    def newest_after(gap_s, span_s):
        gateway.time += gap_s
        held = Measurement({"host": "h0"}, 50, gateway.time, span_s, is_held=True)
        gateway.take(decode_answer("errors", [held], gateway.reader, gateway.time))
        table = gateway.observations.tables.by_condition["bad"]
        return max(max(row["sent_ts"]) for slot in range(len(table.first)) for row in table.rows_of(slot))

    measured_at = newest_after(0, 0)
    assert [newest_after(gap_s, math.inf) - measured_at for gap_s in (100, 100, 130)] == [0, 0, 0]
    assert gateway.states()["bad"] == "firing"


def test_a_host_that_has_long_been_dead_does_not_recover(ask):
    found = states(ask, "max_over_time(heat[1h])", 3800)
    assert "clear" not in found[found.index("firing") :]


def test_a_backdated_series_fires_beside_a_prompt_one(ask):
    def with_cloud_late(text, ts):
        dates = '(timestamp(errs{of="local"}) or timestamp(errs{of="cloud"})-180)'
        return ask(text.replace("timestamp(errs{})", dates), ts)

    assert "firing" in states(with_cloud_late, "sum by (host) (errs)", 590)
