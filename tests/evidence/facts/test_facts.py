"""Facts that labels tell apart."""

import random

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.facts.facts import VARIANTS_MAX
from galewatch.evidence.frames.variants import ENDED, Origin, variant
from galewatch.evidence.premises import explaining_fact
from galewatch.policy.world import Need
from tests.evidence.stage import START, Stage, edited, fleet
from tests.evidence.test_variants import TWICE_BEHIND_THREE_PEERS


def believing():
    """A stage that believes a resolved alert at once, so that only the order of notifications is at issue."""
    return Stage(edited(("format: 1", "format: 1\nresolved_for_s: 0")))


def under(test, origin=Origin.SCRAPE, address="10.0.0.1", replica=None):
    return variant(origin, {"test": test}, replica, {"instance": address})


def state(stage, value, which, ts=None, after_s=1, host="h0"):
    """Returns whether the host is then held to be under test."""
    stage.time += after_s
    stage.append([Event(ts or stage.time, "burn_in", host=host, value=value)], [which])
    return explaining_fact(Need("drain_host", host), stage.observations)[0] is not None


@pytest.mark.parametrize("origin", [Origin.SCRAPE, Origin.ALERT])
def test_a_look_alike_holds_while_any_of_its_series_says_so(origin):
    stage, memory, disk = believing(), under("memory", origin), under("disk", origin)
    assert all([state(stage, 1, memory), state(stage, 1, disk), *(state(stage, 0, disk) for _ in range(20))])
    stage.restart()
    assert state(stage, None, memory)
    assert not state(stage, 0, memory)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    "notifications",
    [[(1, 1), (0, 11), (1, 1), (0, 11)], [(1, 1), (0, 11), (1, 1), (0, 10)], TWICE_BEHIND_THREE_PEERS],
)
def test_a_look_alike_ends_a_minute_after_a_slow_peer_has_resolved_it_too(notifications, restarts):
    """The peer's copy of the firing makes the others hold back a new one, until they hear of its resolved."""
    stage, alert = believing(), under("memory", Origin.ALERT)
    assert [state(stage, value, alert, START + ts, after_s=15) for value, ts in notifications][-1]
    if restarts:
        stage.restart()
    stage.expire(after_s=59)
    because, changed_at = explaining_fact(Need("drain_host", "h0"), stage.observations)
    assert because and changed_at < stage.head
    stage.expire(after_s=2)
    assert explaining_fact(Need("drain_host", "h0"), stage.observations) == (None, stage.head)


def test_a_slow_peers_resolved_opens_no_gap_in_the_next_test():
    stage, alert = believing(), under("memory", Origin.ALERT)
    notifications = (1, 1), (0, 10), (1, 1), (0, 10), (1, 18), (0, 40)
    holds = [state(stage, value, alert, START + ts, after_s=10) for value, ts in notifications]
    assert holds == [True, False, True, True, True, False]


def test_a_resolved_from_before_an_alert_began_again_ends_nothing():
    stage, alert = believing(), under("memory", Origin.ALERT)
    notifications = (1, START - 600), (0, START - 30), (1, START - 20), (0, START - 30), (0, START)
    assert [state(stage, value, alert, ts) for value, ts in notifications] == [True, False, True, True, False]


def test_the_two_servers_of_a_pair_state_one_fact():
    stage = Stage()
    assert state(stage, 1, under("memory", replica="left"))
    assert not state(stage, 0, under("memory", replica="right"))


@pytest.mark.parametrize("ends", [False, True])
def test_an_exporter_that_never_said_what_a_silent_one_holds_pages_and_ends_nothing(ends):
    stage, other = Stage(), under("memory", address="10.0.0.2")
    state(stage, 1, under("memory"))
    assert not ends or state(stage, None, under("memory") | ENDED)
    assert all(state(stage, 0, other, after_s=after_s) for after_s in (121, 15, 1000))
    assert stage.observations.outlived_facts(stage.time) == [stage.series("burn_in")]
    assert all(state(stage, value, other) for value in (1, 0))
    assert not state(stage, 0, under("memory"))


@pytest.mark.parametrize("value", [0, 1])
def test_a_fact_that_holds_is_never_dropped_for_room(value):
    stage, tests = Stage(), [under(str(number)) for number in range(2 * VARIANTS_MAX)]
    state(stage, 1, under("memory"))
    assert all(state(stage, said, one, after_s=0.1) for said in (value, 0) for one in tests)
    assert len(stage.observations.facts[stage.series("burn_in")]) <= VARIANTS_MAX + 1


def test_facts_that_came_before_their_host_keep_their_labels():
    stage = Stage()
    for value, test in (1, "memory"), *[(0, "disk")] * 9:
        state(stage, value, under(test), host="h4")
    stage.edit(inventory=fleet(hosts=5))
    assert stage.observations.fact_says(stage.series("burn_in", "h4"), 1)


def test_an_exporter_that_moves_during_a_test_ends_it_at_once():
    stage, old, new = Stage(), under("memory"), under("memory", address="10.0.0.2")
    said = [(1, old), (None, old | ENDED), (1, new), (0, new)]
    assert [state(stage, value, one) for value, one in said] == [True, True, True, False]


@pytest.mark.parametrize("seed", range(20))
def test_a_lagging_copy_changes_no_fact_however_fast_its_senders_clock(seed):
    stage, draw, sent, value = Stage(), random.Random(seed), [], 0
    ahead_s, lag, flips = draw.choice([0, 5, 30, 3600]), draw.randint(1, 40), draw.choice([0.05, 0.5])
    for number in range(100):
        value ^= draw.random() < flips
        sent.append((value, under("memory"), stage.time + 1 + ahead_s))
        assert state(stage, *sent[-1]) == value
        assert number < lag or state(stage, *sent[number - lag], after_s=0.01) == value


@pytest.mark.parametrize(("ahead_s", "unheard_s"), [(10**7, 0), (60, 60)])
def test_a_fact_is_heard_after_its_senders_clock_is_put_back(ahead_s, unheard_s):
    stage = Stage()
    for value in [0] * 50 + [1] * 20:
        state(stage, value, under("memory"), stage.time + ahead_s)
    assert not state(stage, 0, under("memory"), after_s=1 + unheard_s)
