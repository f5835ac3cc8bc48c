"""Who may pay a debt, and with what, when servers, exporters, senders or the policy change."""

import itertools
import random

import pytest

from galewatch.evidence.frames.variants import ENDED, Origin, variant
from tests.evidence.stage import Stage, edited
from tests.evidence.test_debts import SDA, SDB, disk, scrape

BAD, GOOD = disk(address="bad"), disk(address="good")


@pytest.mark.parametrize("servers", [2, 3])
@pytest.mark.parametrize("jitter_s", [0, 0.08])
@pytest.mark.parametrize("seed", range(10))
def test_servers_whose_values_differ_make_no_run_of_two_scrapes(servers, jitter_s, seed):
    draw, stage = random.Random(seed), Stage(edited(scrape_s=6))
    began, states = stage.time, []
    for number, value in enumerate([0] * 3 * (servers - 2) + [50, 50, 0, 0, 50, 50, 50]):
        for server in range(servers):
            stage.time = began + 6 * number + 0.4 * server + draw.uniform(0, jitter_s)
            states.append(scrape(stage, {SDA: value + draw.random()}, gap_s=0))
    assert (set(states[:-servers]), states[-1]) == ({"clear"}, "firing")


@pytest.mark.parametrize("is_new", [False, True])
@pytest.mark.parametrize(("address", "replica"), [("old", "b"), ("new", "a")])
def test_a_successor_does_not_pay_with_copies_of_one_reading(address, replica, is_new):
    stage = Stage(edited(("format: 1", "format: 1\nscrape_interval_s: 5")))
    old, new = disk(address="old", replica="a"), disk(address=address, replica=replica)
    assert scrape(stage, {old: 50} if is_new or address == "new" else {old: 50, new: 5}, times=15) == "firing"
    assert scrape(stage, {new: 5}, times=130) == "unknown"
    assert {scrape(stage, {new: 0}) for _ in range(10)} == {"unknown"}
    assert scrape(stage, {new: 0}, times=2) == "clear"


@pytest.mark.parametrize("value", [50, 5])
@pytest.mark.parametrize("head_start", [1, 10])
@pytest.mark.parametrize("have_moved", [False, True])
@pytest.mark.parametrize("before", list(itertools.permutations([(BAD, 50), (GOOD, 0)])))
def test_after_a_reboot_a_healthy_exporter_does_not_pay_for_another(before, have_moved, head_start, value):
    stage = Stage()
    scrape(stage, dict(before), times=5)
    scrape(stage, {BAD | ENDED: None, GOOD | ENDED: None}, times=have_moved)
    stage.expire(after_s=1000)
    stage.restart()
    bad, good = (disk(address="bad 2"), disk(address="good 2")) if have_moved else (BAD, GOOD)
    states = [scrape(stage, {good: 0}) for _ in range(head_start)]
    states += [scrape(stage, one) for _ in range(5) for one in ({bad: value}, {good: 0})]
    assert "clear" not in states
    assert scrape(stage, {bad: 0, good: 0}, times=5) == "clear"


def test_a_silent_exporter_is_forgotten_once_the_other_has_paid():
    stage = Stage()
    scrape(stage, {BAD: 50, GOOD: 0}, times=5)
    stage.expire(after_s=1000)
    assert scrape(stage, {BAD: 0}, times=3) == "clear"
    stage.expire(after_s=1)
    assert stage.rows() == 1


def test_a_failed_scrape_does_not_take_the_date_from_a_recovery():
    stage = Stage()
    scrape(stage, {SDA: 50, SDB: 5}, times=3)
    scrape(stage, {SDA: 0, SDB: 5}, times=4)
    scrape(stage, {SDA | ENDED: None, SDB | ENDED: None})
    scrape(stage, {SDA: 0, SDB: 5}, times=3)
    assert (stage.state(), stage.reading().dated) == ("clear", stage.time - 2)


@pytest.mark.parametrize("name", ["host_broken", "renamed"])
def test_a_condition_that_was_already_declared_takes_on_debts(name):
    def declared(name):
        condition = f"{name}: {{signal: hw_errors, fires: {{above: 100}}, clears: {{below: 1}}}}"
        return "\nconditions:\n", f"\nconditions:\n  {condition}\n"

    stage = Stage(edited(declared("host_broken")))
    scrape(stage, {SDA: 50, SDB: 0}, times=5)
    stage.edit(edited(declared(name), ("condition: host_faulty", f"condition: {name}")))
    assert scrape(stage, {SDA: 50, SDB: 0}, times=5) == "unknown"
    assert scrape(stage, {SDA: 0, SDB: 0}, times=3) == "clear"


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_debt_is_paid_after_a_rename_that_maps_the_old_metric(is_silent):
    stage = Stage()
    scrape(stage, {SDA: 50, SDB: 0}, times=3)
    mapping = "\nsignals:", "\nlabels: {signals: {hw_errors: errors}}\nsignals:"
    stage.edit(edited(("hw_errors", "errors"), mapping))
    sda, sdb = (variant(Origin.SCRAPE, {"disk": one, "__name__": "hw_errors"}) for one in ("sda", "sdb"))
    stage.expire(after_s=200 * is_silent)
    assert scrape(stage, {sdb: 0}, times=4, signal="errors") == "unknown"
    assert scrape(stage, {sdb: 0, sda: 5}, times=4, signal="errors") == "unknown"
    assert scrape(stage, {sdb: 0, sda: 0}, times=3, signal="errors") == "clear"


def test_after_a_reboot_a_younger_exporter_does_not_pay_for_another():
    stage = Stage()
    scrape(stage, {BAD: 50}, times=5)
    scrape(stage, {BAD: 50, GOOD: 0}, times=20)
    stage.expire(after_s=1000)
    stage.restart()
    assert "clear" not in [scrape(stage, {GOOD: 0}) for _ in range(10)]


def test_a_twin_that_was_clear_all_along_does_not_pay_with_copies_of_one_reading():
    """Every reading is sent five times, a second apart."""
    stage, old, twin = Stage(edited(scrape_s=5)), disk(replica="a"), disk(replica="b")
    for number in range(4):
        scrape(stage, {old: 50 + number, twin: 5 + number / 10}, times=5)
    for number in range(26):
        scrape(stage, {twin: 6 + number / 10}, times=5)
    assert "clear" not in [scrape(stage, {twin: 0}) for _ in range(5)]


def test_an_exporter_that_read_bad_too_while_the_old_one_ran_is_its_successor():
    stage, moved = Stage(), disk(address="moved")
    scrape(stage, {BAD: 50}, times=5)
    scrape(stage, {BAD: 50, moved: 50}, times=5)
    scrape(stage, {BAD | ENDED: None, moved: 50})
    assert scrape(stage, {moved: 0}, times=3) == "clear"


@pytest.mark.parametrize("servers", [2, 3])
@pytest.mark.parametrize(("interval_s", "jitter_s"), [(6, 0.3), (6.3, 0), (15.4, 0.5)])
def test_servers_off_the_whole_second_make_no_run_of_two_scrapes(interval_s, jitter_s, servers):
    draw, stage = random.Random(0), Stage(edited(scrape_s=interval_s - jitter_s))
    began, states = stage.time, []
    for number, value in enumerate([0, 0, 0, 50, 50, 0, 0, 50, 50, 50]):
        for server in range(servers):
            stage.time = began + interval_s * number + 0.4 * server + jitter_s * (number % 2)
            states.append(scrape(stage, {SDA: value + draw.random()}, gap_s=0))
    assert (set(states[:-servers]), states[-1]) == ({"clear"}, "firing")


@pytest.mark.parametrize("seed", range(40))
def test_a_silent_exporters_debt_passes_only_to_one_that_began_within_the_silence_limit(seed):
    draw, stage = random.Random(seed), Stage()
    gap_s, has_ended = draw.choice([0, 60, 115, 125, 1000]), draw.random() < 0.25
    scrape(stage, {BAD: 50}, times=5)
    scrape(stage, {BAD | ENDED: None}, times=has_ended)
    stage.expire(after_s=gap_s)
    states = []
    for value in draw.choices([50, 5, 0], k=draw.randrange(8)) + [0] * 15:
        states.append(scrape(stage, {GOOD: value}, gap_s=10 if states else 1))
        if draw.random() < 0.2:
            stage.restart()
    if has_ended or gap_s < 120:
        assert (states[-1], stage.observations.lost_firing(stage.time)) == ("clear", [])
    else:
        assert "clear" not in states
        assert stage.observations.lost_firing(stage.time) == [stage.series()]
        stage.retract([stage.series()], 1, stage.head)
        stage.expire()
        assert scrape(stage, {GOOD: 0}, times=3) == "clear"


def test_an_exporter_whose_samples_lag_still_follows_by_their_dates():
    stage = Stage()
    scrape(stage, {BAD: 50}, times=5)
    stage.expire(after_s=150)
    assert scrape(stage, {GOOD: 0}, times=60, ago_s=100) == "unknown"  # It used to be in time.
    assert scrape(stage, {GOOD: 0}, times=1) == "clear"


@pytest.mark.parametrize("seed", range(60))
def test_a_debt_follows_an_exporter_through_any_number_of_restarts(seed):
    draw, stage = random.Random(seed), Stage()
    scrape(stage, {BAD: 50}, times=5)
    for start in range(draw.randint(1, 5)):
        stage.expire(after_s=draw.choice([1, 60, 100]))
        values = {disk(address=str(start)): draw.choice([50, 5, 0])}
        scrape(stage, values, times=draw.choice([1, 2, 5]), gap_s=10)
        if draw.random() < 0.3:
            stage.restart()
    stage.expire(after_s=100)
    assert scrape(stage, {GOOD: 0}, times=15, gap_s=10) == "clear"
    assert not stage.observations.lost_firing(stage.time)


@pytest.mark.parametrize("resumes", [False, True])
@pytest.mark.parametrize(("value", "times"), [(0, 1), (0, 5), (5, 5), (50, 1), (50, 5)])
def test_a_long_gap_after_a_restart_is_crossed_only_if_the_debt_was_paid_before_it(value, times, resumes):
    stage = Stage()
    scrape(stage, {BAD: 50}, times=5)
    scrape(stage, {disk(address="moved"): value}, times=times)
    scrape(stage, {BAD: 50}, times=resumes)
    stage.expire(after_s=125)
    stage.restart()
    was_paid = (value, times, resumes) == (0, 5, False)
    assert ("clear" in [scrape(stage, {GOOD: 0}, gap_s=10) for _ in range(30)]) == was_paid


def test_a_second_exporter_does_not_keep_a_silent_ones_debt_open_to_a_third():
    stage = Stage()
    scrape(stage, {BAD: 50}, times=5)
    scrape(stage, {BAD: 50, GOOD: 0}, times=5)
    scrape(stage, {GOOD: 0}, times=15, gap_s=10)
    assert "clear" not in [scrape(stage, {disk(address="third"): 0}, gap_s=10) for _ in range(30)]
