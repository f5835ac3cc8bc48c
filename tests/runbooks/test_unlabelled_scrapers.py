"""Two scrapers with no replica label. Where two true histories give one log, no rule is right for both."""

import pytest

from tests.evidence.stage import START
from tests.runbooks.gateway import Gateway
from tests.runbooks.test_counter_resets import POLICY, send

GAUGE = POLICY.replace(", rate_s: 60", "")


def scraped(policy, truth, *scrapers):
    """`truth` gives the value at a time. A scraper has a phase, an interval, and a delay before it reads."""
    gateway = Gateway(policy)
    scrapes = [
        (phase_s + at_s, late_s) for phase_s, every_s, late_s in scrapers for at_s in range(0, 128, every_s)
    ]
    for at_s, late_s in sorted(scrapes):
        send(gateway, "start_timestamp", START + at_s, truth(at_s + late_s))
    return gateway


def log_of(gateway):
    return [(entry.time, entry.payload) for entry in gateway.entries]


def one_burst(at_s):
    return 100 * (at_s >= 97)


def test_a_true_reset_between_two_close_scrapes_loses_nothing():
    def truth(at_s):
        return 0 if at_s < 95 else 100 if at_s < 96.2 else 0 if at_s < 100 else 60

    assert scraped(POLICY, truth, (0, 16, 0), (0.5, 16, 0)).value() == pytest.approx(160 / 60, rel=0.25)


def test_an_evenly_spaced_crossing_has_the_log_of_a_reset():
    def two_bursts(at_s):
        return 100 * (95 <= at_s < 100 or at_s >= 110)

    crossed, reset = (
        scraped(POLICY, lambda at_s: one_burst(at_s - 8), (0, 16, 9), (8, 16, 0)),
        scraped(POLICY, two_bursts, (0, 8, 0)),
    )
    assert log_of(crossed) == log_of(reset)
    assert reset.value() == pytest.approx(200 / 60, rel=0.25)


def test_two_scrapers_two_bad_readings_have_the_log_of_one_scrapers_four():
    def fault(at_s):
        return 50 * (at_s >= 96)

    two, one = scraped(GAUGE, fault, (0, 16, 0), (8, 16, 0)), scraped(GAUGE, fault, (0, 8, 0))
    assert log_of(two) == log_of(one)
    assert one.states()["bad"] == "firing"
