"""A second exporter that starts as the first stops looks like a move. Only the rest of the fleet can tell."""

import pytest
from galewatch.evidence.facts.doubles import REMEMBERED_S

from galewatch.evidence.frames.variants import ENDED
from galewatch.gate.upgrade.from_0_7 import look_for_second_exporters
from galewatch.native.layouts import YOUNG
from tests.evidence.facts.test_facts import state, under
from tests.evidence.stage import Stage, edited
from tests.evidence.test_debts import disk, scrape
from tests.evidence.test_successors import BAD, GOOD

UNFOLLOWED = "format: 1", "format: 1\nfollow_exporters: false"
PAIR = disk(address="one"), disk(address="other")
FACT_PAIR = under("any", address="one"), under("any", address="other")


def on_another_host(stage, variants, seconds=15, signal="hw_errors"):
    for _ in range(seconds // 15):
        stage.expire(after_s=15)
        for one in variants:
            stage.send(signal, 0, host="h1", variant=one, gap_s=0)


def is_paid_by_a_newcomer(stage, others=(), has_marker=False):
    """h0's exporter reads bad and stops, and one at another address reads healthy."""
    states = []
    for values in [{BAD: 50}] * 5 + [{BAD | ENDED: None}] * has_marker + [{GOOD: 0}] * 15:
        on_another_host(stage, others)
        states.append(scrape(stage, values, gap_s=0))
        stage.restart()
    is_paid = "clear" in states[5:]
    assert stage.seen.lost_firing(stage.time) == ([] if is_paid else [stage.series()])
    return is_paid


def is_ended_by_a_newcomer(stage):
    """h0's exporter states a test and stops, and one at another address states one and ends it."""
    old, new = (under("any", address=one) for one in "ab")
    stage.restart()
    assert all(state(stage, 1, one, after_s=15) for one in (old, old, new))
    is_ended = not state(stage, 0, new, after_s=200)
    assert stage.seen.outlived_facts(stage.time) == ([] if is_ended else [stage.series("burn_in")])
    return is_ended


@pytest.mark.parametrize("has_marker", [False, True])
@pytest.mark.parametrize(
    ("others", "is_paid"),
    [
        (PAIR, False),
        (PAIR[:1], True),
        ((disk(replica="a"), disk(replica="b")), True),
        ((disk("sdb", "one"), disk("sdb", "other")), True),
    ],
    ids=["two exporters", "one", "an HA pair", "another family"],
)
def test_no_debt_passes_to_a_new_address_in_a_family_with_second_exporters(others, is_paid, has_marker):
    stage = Stage()
    on_another_host(stage, others, 150)
    assert is_paid_by_a_newcomer(stage, others, has_marker) == is_paid


def test_a_newcomer_that_was_refused_does_not_pay_once_the_second_exporters_have_gone():
    stage = Stage()
    on_another_host(stage, PAIR, 150)
    assert not is_paid_by_a_newcomer(stage, PAIR)
    for _ in range(30):
        stage.expire(after_s=15)
        assert scrape(stage, {GOOD: 0}) == "unknown"


@pytest.mark.parametrize("overlap_s", [60, 600])
def test_a_replacement_that_overlapped_leaves_moves_followed(overlap_s):
    stage = Stage()
    on_another_host(stage, PAIR, overlap_s)
    on_another_host(stage, PAIR[1:], 150)
    assert is_paid_by_a_newcomer(stage, PAIR[1:])


def test_of_two_exporters_that_long_read_bad_together_neither_pays_for_the_other():
    stage = Stage()
    scrape(stage, {BAD: 50}, times=5)
    scrape(stage, {BAD: 50, GOOD: 50}, times=10, gap_s=15)
    assert "clear" not in [scrape(stage, {GOOD: 0}, gap_s=15) for _ in range(20)]


def test_second_exporters_that_began_under_an_earlier_release_are_found():
    stage = Stage()
    on_another_host(stage, PAIR, 60)
    stage.seen.tables.by_condition["host_faulty"].rows["flags"] &= 0xFFFF ^ YOUNG
    look_for_second_exporters(stage.seen)
    on_another_host(stage, PAIR, 90)
    assert not is_paid_by_a_newcomer(stage, PAIR)


@pytest.mark.parametrize(
    ("overlap_s", "ago_s", "is_ended"), [(150, 0, False), (60, 0, True), (150, REMEMBERED_S, True)]
)
def test_no_hold_passes_to_a_new_address_in_a_family_with_second_exporters(overlap_s, ago_s, is_ended):
    stage = Stage()
    on_another_host(stage, FACT_PAIR, overlap_s, "burn_in")
    stage.expire(after_s=ago_s + 1)
    assert is_ended_by_a_newcomer(stage) == is_ended


@pytest.mark.parametrize("is_followed", [is_paid_by_a_newcomer, is_ended_by_a_newcomer])
def test_with_no_sign_of_a_second_exporter_a_move_is_followed_unless_the_policy_forbids_it(is_followed):
    assert is_followed(Stage())
    assert not is_followed(Stage(edited(UNFOLLOWED)))


@pytest.mark.parametrize("first", "ab")
@pytest.mark.parametrize("bad_scrapes_of_b", [2, 5])
def test_the_servers_of_an_ha_pair_follow_a_move_one_after_the_other(bad_scrapes_of_b, first):
    """Between their first scrapes of the new address, one's row is there and the other's is at the old."""
    stage, order = Stage(), sorted("ab", key=lambda one: one != first)
    old, new = ({one: disk(address=address, replica=one) for one in "ab"} for address in ("old", "new"))
    for bad_scrapes_left in range(25, 0, -1):
        scrape(stage, {old["a"]: 50 * (bad_scrapes_left <= 5)}, gap_s=10)
        scrape(stage, {old["b"]: 50 * (bad_scrapes_left <= bad_scrapes_of_b)}, gap_s=5)
    assert stage.state() == "firing"
    scrape(stage, {one | ENDED: None for one in old.values()}, gap_s=15)
    states = [scrape(stage, {new[one]: 0}, gap_s=7) for _ in range(4) for one in order]
    assert states[-1] == "clear"
