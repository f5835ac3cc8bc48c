"""Values that a query holds between samples, and series that are always late."""

import math

import pytest

from galewatch.ingest.backdated import Backdated
from galewatch.ingest.queries import decode_answer
from galewatch.ingest.scrape_dates import Measurement, Query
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


def replay_into_a_store(speed, outage_s, is_new_asker):
    """A host is scraped every 5 s, and fails for a minute of an outage that begins at 100 s. Returns its
    states. The store shows a series for five minutes after its newest sample."""
    gateway, query, asker = Gateway(POLICY % "errs"), Query("errs", 15, 120, None), Backdated()
    start, follows, found, back_s = gateway.time, 0.0, [], 100 + outage_s
    for now_s in range(0, back_s + 900, 15):
        gateway.time = start + now_s
        replayed_s = 100 + max(0, now_s - back_s) * speed
        dated_s = min(now_s, replayed_s) // 5 * 5
        value = 50 * (back_s - 140 <= dated_s < back_s - 60)
        asker = Backdated() if is_new_asker and 100 < now_s < back_s else asker
        own = [Measurement({"host": "h0"}, value, start + dated_s, 0)] * (now_s - dated_s < 300)
        measured, follows = asker.redated(query, own, gateway.time, follows), gateway.time
        gateway.take(decode_answer("errors", measured, gateway.reader, gateway.time))
        found.append(gateway.states()["bad"])
    return found


@pytest.mark.parametrize("outage_s", [200, 400])
@pytest.mark.parametrize(("speed", "is_new_asker"), [(1, False), (1.05, False), (1.7, False), (1.7, True)])
def test_a_backlog_that_is_replayed_into_the_store_shows_no_fault_that_has_passed(
    speed, outage_s, is_new_asker
):
    found = replay_into_a_store(speed, outage_s, is_new_asker)
    assert "firing" not in found and (speed < 1.5 or found[-1] == "clear")


def test_a_backdated_series_fires_beside_a_prompt_one(ask):
    def with_cloud_late(text, ts):
        dates = '(timestamp(errs{of="local"}) or timestamp(errs{of="cloud"})-180)'
        return ask(text.replace("timestamp(errs{})", dates), ts)

    assert "firing" in states(with_cloud_late, "sum by (host) (errs)", 590)
