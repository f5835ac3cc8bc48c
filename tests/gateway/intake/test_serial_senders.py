"""Which requests are hurried, and which wait for the log's next round."""

import random
from types import SimpleNamespace

import pytest

from galewatch.gateway.intake.serial_senders import SENDERS_MAX, SerialSenderDetector

ROUND_S, SYNC_S = 0.025, 0.003


def sending():
    """Returns a clock, a `SerialSenderDetector`, and a way to send one request and wait for its answer."""
    clock = SimpleNamespace(now=0.0)
    serial_senders = SerialSenderDetector(lambda: clock.now)

    def send(sender="a", work_s=SYNC_S):
        with serial_senders.request(sender) as is_hurried:
            clock.now += work_s + (0 if is_hurried else -clock.now % ROUND_S)
        return is_hurried

    return clock, serial_senders, send


@pytest.mark.parametrize(("pause_s", "hurried"), [(0.001, 98), (0.05, 0)])
def test_a_sender_is_hurried_if_it_sends_as_soon_as_it_is_answered(pause_s, hurried):
    clock, serial_senders, send = sending()
    count = 0
    with serial_senders.request("another, whose request is slow"):
        for _ in range(100):
            count += send()
            clock.now += pause_s
    assert count == hurried


@pytest.mark.parametrize("phase_ms", range(25))
def test_a_sender_that_keeps_its_own_time_is_seldom_hurried_however_that_falls_in_the_round(phase_ms):
    clock, _, send = sending()
    count, rng = 0, random.Random(phase_ms)
    for number in range(1000):
        clock.now = max(clock.now, number * ROUND_S + (phase_ms + rng.random()) / 1000)
        count += send()
    assert count < 120


@pytest.mark.parametrize(("work_s", "most"), [(0.3, 0), (0.1, 10)])
def test_a_sender_is_not_hurried_while_something_else_makes_its_answers_slow(work_s, most):
    _, _, send = sending()
    assert sum(send(work_s=work_s) for _ in range(100)) <= most
    assert sum(send() for _ in range(100)) > 80


def test_a_large_clusters_gateway_seldom_hurries_in_vain():
    clock, serial_senders, send = sending()
    serial_senders.resize(45)
    hurried = sum(send(sender, work_s=0.1) for sender in range(50) for _ in range(5))
    assert 0 < hurried < 1 + clock.now / 8


def test_requests_that_overlap_wait_however_long_that_goes_on():
    _, serial_senders, send = sending()
    with serial_senders.request("a"):
        assert not any(send() for _ in range(10))


def test_only_the_latest_senders_are_remembered():
    _, serial_senders, send = sending()
    for sender in range(SENDERS_MAX + 10):
        send(sender)
    assert len(serial_senders._senders) == SENDERS_MAX
