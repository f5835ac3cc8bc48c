"""Over link speeds and loads: a slow leader gives way, a sound one stays, and overload seldom moves it."""

import random

import pytest

from galewatch.log.entries import Appended, FrameBatch
from galewatch.log.messages import Append
from tests.log.test_overload import MBIT, with_links

STEP_S, FOLLOWERS = 0.04, 4
SEEDS = range(6)


class Senders:
    """They offer a share of what a leader's link of that speed can carry, with only so much in flight."""

    def __init__(self, rng, mbit, share):
        self._rng, self._in_flight = rng, []
        carried = mbit * MBIT / FOLLOWERS
        self._frames = rng.randint(1, 3)
        self._size = round(share * carried * STEP_S / self._frames)
        self._in_flight_max = rng.uniform(0.7, 3) * carried / self._size

    def run(self, stage, seconds):
        for _ in range(round(seconds / STEP_S)):
            self._in_flight = [request for request in self._in_flight if request not in stage.answers]
            for _ in range(self._frames):
                if stage.leader and len(self._in_flight) < self._in_flight_max:
                    payload = bytes(round(self._size * self._rng.uniform(0.5, 1.5)))
                    self._in_flight.append(stage.submit(payload, [FrameBatch(1)]))
            stage.run(STEP_S)


def linked(mbit, **settings):
    """Short segments keep the disks' copying cheap."""
    return with_links(mbit, segment_bytes=512 << 10, **settings)


def term(stage):
    return max(member.state.term for member in stage.members.values())


def starve(stage, name, seconds):
    """It runs for one beat in twelve."""
    for _ in range(round(seconds / 0.24)):
        stage.frozen = {name}
        stage.hold = lambda to, message: to == name
        stage.run(0.22)
        stage.frozen = set()
        stage.release()
        stage.run(0.02)


@pytest.mark.parametrize(("seed", "mbit"), list(enumerate([2, 6, 10, 25, 50, 100])))
def test_a_leader_whose_link_is_full_gives_way_once_whatever_it_carries(seed, mbit):
    rng, stage = random.Random(seed), linked(10_000)
    narrow, before = stage.leader, term(stage)
    stage.bytes_per_s[narrow] = mbit * MBIT
    Senders(rng, mbit, rng.uniform(1.5, 4)).run(stage, 8)
    assert stage.leader not in (narrow, None)
    assert term(stage) == before + 1


@pytest.mark.parametrize("seed", SEEDS)
def test_a_narrow_leader_gives_way_though_distance_slows_the_start_of_an_idle_connection(seed):
    stage = linked(10_000)
    narrow, before = stage.leader, term(stage)
    stage.bytes_per_s[narrow], stage.slow_start_s = 20 * MBIT, 0.2
    Senders(random.Random(seed), 20, 2).run(stage, 8)
    assert stage.leader not in (narrow, None)
    assert term(stage) == before + 1


def test_417_a_leader_whose_link_of_50_mbit_is_full_gives_way():
    stage = linked(1000)
    narrow, in_flight = stage.leader, []
    stage.bytes_per_s[narrow] = 50 * MBIT
    for _ in range(400):
        in_flight = [request for request in in_flight if request not in stage.answers]
        if stage.leader and len(in_flight) < 20:
            in_flight.append(stage.submit(bytes(60_000), [FrameBatch(1)]))
        stage.run(0.025)
    assert stage.leader != narrow


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("mbit", [10, 50])
def test_417_a_narrow_leader_gives_way_within_two_seconds_of_a_storms_start(mbit, seed):
    rng, stage = random.Random(seed), linked(1000)
    narrow, before = stage.leader, term(stage)
    stage.bytes_per_s[narrow] = mbit * MBIT
    Senders(rng, mbit, 0.2).run(stage, 2)
    Senders(rng, 100, 1).run(stage, 2)
    assert stage.leader not in (narrow, None)
    assert term(stage) == before + 1


def test_417_a_leader_whose_link_is_full_half_of_the_time_gives_way():
    rng, stage = random.Random(0), linked(10_000)
    narrow = stage.leader
    stage.bytes_per_s[narrow] = 6 * MBIT
    for _ in range(5):
        Senders(rng, 6, 1.5).run(stage, 2)
        Senders(rng, 6, 0.05).run(stage, 3)
    assert stage.leader != narrow


@pytest.mark.parametrize("is_dead", [False, True])
@pytest.mark.parametrize("other", range(1, 5))
def test_the_lead_does_not_go_to_a_second_member_that_is_narrow_or_dead(other, is_dead):
    stage = linked(1000)
    narrow = stage.leader, stage.cast[other]
    stage.bytes_per_s |= dict.fromkeys(narrow, 10 * MBIT)
    stage.kill(*narrow[1:] * is_dead)
    before = term(stage)
    Senders(random.Random(other), 10, 2).run(stage, 4)
    assert stage.leader not in (*narrow, None)
    assert term(stage) == before + 1


@pytest.mark.parametrize("mbit", [10, 50])
def test_a_leader_whose_link_is_full_of_a_storms_large_frames_gives_way(mbit):
    stage = linked(10_000)
    narrow = stage.leader
    stage.bytes_per_s[narrow] = mbit * MBIT

    def has_given_way():
        stage.submit(bytes(1_200_000), [FrameBatch(1)], at=narrow)
        stage.run(0.1)
        return stage.leader != narrow

    stage.until(has_given_way, 8)


def test_a_starved_leader_gives_way_though_it_commits_at_once_when_it_runs():
    stage = linked(1000)
    starved, before = stage.leader, term(stage)
    starve(stage, starved, 3)
    assert term(stage) == before
    starve(stage, starved, 4)
    assert stage.leader != starved


@pytest.mark.parametrize("seed", SEEDS)
def test_without_a_fault_no_load_that_fits_and_no_short_burst_moves_the_lead(seed):
    rng = random.Random(seed)
    mbit = rng.choice([2, 6, 20, 50])
    stage = linked(mbit)
    before = term(stage)
    for _ in range(3):
        stage.sync_s = {name: rng.uniform(0, 0.02) for name in stage.names}
        Senders(rng, mbit, rng.uniform(0.05, 0.5)).run(stage, 5)
        Senders(rng, mbit, rng.uniform(1, 2)).run(stage, 1)
    assert term(stage) == before


@pytest.mark.parametrize("sync_s", [0.05, 0.09, 0.12, 0.16, 0.22, 0.3])
def test_disks_that_all_turn_slow_do_not_move_the_lead(sync_s):
    rng, stage = random.Random(0), linked(1000)
    before = term(stage)
    stage.sync_s = {name: sync_s * rng.uniform(0.9, 1.1) for name in stage.names}
    Senders(rng, 10, 0.5).run(stage, 12)
    assert term(stage) == before


@pytest.mark.parametrize("seed", SEEDS)
def test_a_host_that_pauses_every_member_now_and_then_does_not_move_the_lead(seed):
    rng, stage = random.Random(seed), linked(20)
    before, senders = term(stage), Senders(rng, 20, 0.3)
    for _ in range(8):
        senders.run(stage, rng.uniform(0.8, 1.5))
        stage.submit(bytes(50_000), [FrameBatch(1)])
        stage.now += rng.choice([0.3, 1, 5])
    senders.run(stage, 1)
    assert term(stage) == before


def test_one_entry_that_takes_long_to_send_does_not_move_the_lead():
    stage = linked(20)
    before, began, request = term(stage), stage.now, stage.submit(bytes(8_000_000))
    stage.until(lambda: request in stage.answers, 60)
    assert isinstance(stage.answers[request], Appended)
    assert stage.now - began > 6
    assert term(stage) == before


@pytest.mark.parametrize("seed", SEEDS)
def test_when_every_link_is_full_the_leader_stays(seed):
    rng = random.Random(seed)
    mbit = rng.choice([1, 2, 4, 20])
    stage = linked(mbit, heirs_trial_s=5)
    before = term(stage)
    Senders(rng, mbit, rng.uniform(1.5, 4)).run(stage, 40)
    assert term(stage) == before


@pytest.mark.parametrize("seed", SEEDS[:3])
def test_when_every_race_misleads_each_leader_stays_three_times_as_long_as_the_last(seed):
    """As where a link allows short bursts."""
    rng = random.Random(seed)
    mbit = rng.choice([1, 2, 4])
    stage, changed_at = linked(mbit, heirs_trial_s=5), []
    senders, stage.bulk = Senders(rng, mbit, rng.uniform(1.5, 4)), Append
    for _ in range(80):
        before = term(stage)
        senders.run(stage, 1)
        changed_at += [stage.now] * (term(stage) - before)
    assert len(changed_at) == 4
    assert all(changed_at[n + 1] - changed_at[n] >= 5 * 3**n - 1 for n in range(3))


def gives_way(stage):
    """Whether the leader goes within 8 s, once its link is full."""
    narrow = stage.leader
    stage.bytes_per_s = {narrow: 10 * MBIT}
    Senders(random.Random(0), 10, 2).run(stage, 8)
    return stage.leader not in (narrow, None)


@pytest.mark.parametrize("led_s", [25, 0])
def test_417_an_heir_that_turns_slow_gives_way(led_s):
    if not gives_way(stage := linked(1000)):
        pytest.fail("there is no heir")
    stage.run(led_s)
    assert gives_way(stage)


def test_an_heir_that_did_well_is_followed_by_the_shortest_trial():
    rng, stage = random.Random(0), linked(1000, heirs_trial_s=4)
    senders = Senders(rng, 4, 2)
    for _ in range(3):
        narrow = stage.leader
        stage.bytes_per_s = {narrow: 4 * MBIT}
        senders.run(stage, 14)
        assert stage.leader != narrow
        assert stage.members[stage.leader].state.trial_s == 4
