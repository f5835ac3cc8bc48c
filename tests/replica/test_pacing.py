"""A worker that keeps up takes each round as it comes, and one that lags takes fewer and larger passes."""

import pytest

from galewatch.replica.server.pacing import PASS_GAP_S_MAX, REPORTS_SAVED_MAX, Pacing, until_beat_s


def gap_after(round_trip_s, is_back):
    pacing = Pacing()
    pacing.appended(7, now=100.0)
    pacing.delivered(now := 100.0 + round_trip_s)
    return pacing.next_pass_at(7 if is_back else 6, now) - now


@pytest.mark.parametrize("is_back", [True, False])
def test_a_pass_waits_only_while_the_worker_lags(is_back):
    assert gap_after(0.2, is_back) == 0
    assert gap_after(0.6, is_back) == pytest.approx(PASS_GAP_S_MAX) == gap_after(30, is_back)


def test_a_bunch_of_votes_goes_at_once_and_a_stream_of_them_keeps_to_its_share():
    pacing, times = Pacing(), [100.0]
    pacing.meet(workers=200)
    for _ in range(100):
        times.append(pacing.take_turn(times[-1]))
    assert times[REPORTS_SAVED_MAX] - times[0] < 1.01 * pacing.report_gap_s
    assert times[-1] - times[0] == pytest.approx((100 - REPORTS_SAVED_MAX) * pacing.report_gap_s)


def test_workers_with_no_news_report_together_and_no_less_often():
    times = [1000.01, 1000.2, 1000.49]
    assert [time + until_beat_s(0.5, time) for time in times] == pytest.approx([1000.5] * 3)
