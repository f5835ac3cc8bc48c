"""A sender that replays its backlog supports no action until it has caught up. One that is just late does."""

import math
import random

import pytest

from galewatch.evidence.conditions.silence import behind, lost_firing
from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from galewatch.policy.inventory import Patch, Service
from tests.evidence.stage import START, Stage, edited
from tests.replica.causes.test_causes import Shop
from tests.runbooks.site import DRAINS, Site


def play(arrivals, until_s):
    """Each arrival has its time, its sample's date and its value. Yields the stage after every second."""
    stage, waiting, told = Stage(), sorted(arrivals, reverse=True), "clear"
    for second in range(until_s):
        while waiting and waiting[-1][0] <= second:
            arrival_s, dated_s, value = waiting.pop()
            stage.time = START + arrival_s
            stage.hardware(value, gap_s=0, ago_s=arrival_s - dated_s)
        stage.time = START + second
        stage.expire()
        if second % 50 == 0:
            stage.restart()
        assert stage.state() == told or stage.notes.moves, "a change was not announced"
        told, stage.notes.moves = stage.state(), []
        yield second, stage


def replayed(value_at, gap_s, cut_s, back_s, speed):
    """The sender is cut off between two times, and then sends in order, so many times as fast as it read."""
    for dated_s in range(0, 900, gap_s):
        arrival_s = dated_s if dated_s < cut_s else max(dated_s, back_s + (dated_s - cut_s) / speed)
        yield arrival_s, dated_s, value_at(dated_s)


@pytest.mark.parametrize("seed", range(30))
def test_a_backlog_never_shows_a_state_that_has_passed(seed):
    draw = random.Random(seed)
    gap_s, speed, back_s = draw.choice([1, 5, 15]), draw.choice([1.5, 2, 7, 100]), draw.randint(260, 400)
    ends_s = back_s - draw.randint(20, 60)
    is_usually_bad, begins_s = seed % 2, max(ends_s - 4 * gap_s - draw.randrange(30), 150)

    def value_at(dated_s):
        return 50 * ((begins_s <= dated_s < ends_s) != is_usually_bad)

    true, passed = ("firing", "clear") if is_usually_bad else ("clear", "firing")
    for second, stage in play(replayed(value_at, gap_s, 140, back_s, speed), 900):
        # Within 15 s of the present, a sender counts as caught up. A run of three must follow the change.
        assert stage.state() != passed or not max(back_s, ends_s + 15 + 3 * gap_s) < second, second
    assert stage.state() == true


@pytest.mark.parametrize("seed", range(30))
def test_a_sender_that_is_always_late_is_acted_on_as_its_samples_come(seed):
    draw = random.Random(seed)
    gap_s, late_s, batch_s = draw.choice([1, 5, 15, 30]), draw.choice([0, 20, 45]), draw.choice([1, 10, 30])
    arrivals = [
        (-(-dated_s // batch_s) * batch_s + late_s, dated_s, 50 * (dated_s >= 300))
        for dated_s in range(0, 600, gap_s)
    ]
    third_s = [arrival_s for arrival_s, _, value in arrivals if value][2]
    firing = [second for second, stage in play(arrivals, 600) if stage.state() == "firing"]
    assert firing == list(range(third_s, 600))


@pytest.mark.parametrize("seed", range(30))
def test_a_replay_that_stalls_never_shows_a_state_that_has_passed(seed):
    """The fault lasted from 190 s to 240 s. The replay stalls within it, after some seconds of progress."""
    draw = random.Random(seed)
    gap_s, speed, stall_s = draw.choice([1, 5, 15]), draw.choice([3, 7]), draw.randint(10, 50)
    arrivals = [
        (
            max(arrival_s, 270 + (dated_s - 170) / speed + stall_s) if dated_s > 230 else arrival_s,
            dated_s,
            value,
        )
        for arrival_s, dated_s, value in replayed(
            lambda at_s: 50 * (190 <= at_s < 240), gap_s, 170, 270, speed
        )
    ]
    states = [stage.state() for _, stage in play(arrivals, 500)]
    assert "firing" not in states and states[-1] == "clear"


@pytest.mark.parametrize("speed", [1, 1.05])
@pytest.mark.parametrize("usual_lag_s", [0, 20])
@pytest.mark.parametrize(("cut_for_s", "oldest_s"), [(80, 100), (200, 200)])
def test_a_sender_that_has_fallen_behind_waits_however_slowly_it_replays(
    speed, usual_lag_s, cut_for_s, oldest_s
):
    """The fault lasts from 300 s to 330 s. The longer outage outlasts the series' row."""
    arrivals = [(dated_s + usual_lag_s, dated_s, 0) for dated_s in range(0, 100, 5)]
    arrivals += [
        (100 + cut_for_s + (dated_s - oldest_s) / speed, dated_s, 50 * (300 <= dated_s < 330))
        for dated_s in range(oldest_s, 600, 5)
    ]
    seen = [
        (stage.state(), bool(behind(stage.observations.tables, stage.time)))
        for _, stage in play(arrivals, 480)
    ]
    assert "firing" not in dict(seen) and ("unknown", True) in seen


@pytest.mark.parametrize("usual_lag_s", [0, 20, 45])
def test_a_sender_is_acted_on_as_soon_as_it_is_back_at_its_usual_lag(usual_lag_s):
    arrivals = [(dated_s + usual_lag_s, dated_s, 0) for dated_s in range(100)]
    arrivals += [
        (max(dated_s, 160 + (dated_s - 100) / 2) + usual_lag_s, dated_s, 50) for dated_s in range(100, 300)
    ]
    firing = [second - usual_lag_s for second, stage in play(arrivals, 300) if stage.state() == "firing"]
    assert firing == list(range(205, 300 - usual_lag_s))


@pytest.mark.parametrize("speed", [1, 1.05])
def test_a_sender_that_is_cut_off_again_as_it_catches_up_waits_however_slowly_it_replays(speed):
    arrivals = [(dated_s, dated_s, 0) for dated_s in range(6)]
    arrivals += [(30 + (dated_s - 5) / 3, dated_s, 0) for dated_s in range(6, 18)]
    arrivals += [
        (80 + (dated_s - 17) / speed, dated_s, 50 * (25 <= dated_s < 50)) for dated_s in range(18, 200)
    ]
    assert "firing" not in {stage.state() for _, stage in play(arrivals, 200)}


@pytest.mark.parametrize(("siblings_lag_s", "state"), [(60, "unknown"), (0, "firing")])
def test_a_new_late_series_waits_if_its_sibling_is_replaying(siblings_lag_s, state):
    stage = Stage()
    stage.hardware(*[0] * 5, gap_s=1, variant=1 << 16)
    stage.time += 60
    for _ in range(40):
        stage.hardware(0, gap_s=1, ago_s=siblings_lag_s, variant=1 << 16)
        stage.hardware(50, gap_s=0, ago_s=60, variant=2 << 16)
        stage.expire()
    assert stage.state() == state
    stage.hardware(50, gap_s=1, variant=2 << 16)
    assert stage.state() == "firing"


def test_a_person_is_told_of_a_recovery_whose_sender_stays_behind():
    arrivals = [(dated_s + 40 * (dated_s >= 20), dated_s, 50 * (dated_s < 20)) for dated_s in range(200)]
    stage = list(play(arrivals, 130))[-1][1]
    assert stage.state() == "unknown" and behind(stage.observations.tables, stage.time)


def test_a_person_is_told_of_a_fault_whose_replay_never_goes_on():
    arrivals = [(second, -40 + 5 * second, 50) for second in range(5)]
    observations = [
        (stage.state(), bool(behind(stage.observations.tables, stage.time)))
        for _, stage in play(arrivals, 200)
    ]
    assert {state for state, _ in observations[3:]} == {"unknown"} and observations[70][1]
    stage = next(stage for second, stage in play(arrivals, 200) if second == 150)
    assert lost_firing(stage.observations.tables, stage.time) and not behind(
        stage.observations.tables, stage.time
    )


def test_a_sender_that_stops_gaining_and_stays_late_is_acted_on():
    arrivals = [(max(dated_s + 30, 100 + dated_s / 5), dated_s, 50) for dated_s in range(200)]
    firing = [second for second, stage in play(arrivals, 220) if stage.state() == "firing"]
    assert firing == list(range(firing[0], 220)) and 117 + 15 < firing[0] < 117 + 35


@pytest.mark.parametrize("batch_s", [10, 30, 60])
def test_a_late_sender_of_batches_is_acted_on_again_after_a_replay(batch_s):
    arrivals = [
        (max(-(-dated_s // batch_s) * batch_s + 20, 100 + dated_s / 5), dated_s, 50) for dated_s in range(400)
    ]
    states = [stage.state() for _, stage in play(arrivals, 400)]
    assert states[300:360].count("firing") >= 44


@pytest.mark.parametrize("seed", range(30))
def test_a_sender_whose_lag_wavers_around_the_limit_does_not_wait_again_and_again(seed):
    draw = random.Random(seed)
    gap_s, waver_s = draw.choice([5, 15]), draw.choice([0.3, 2])
    arrivals = [
        (dated_s + 15 + draw.uniform(-waver_s, waver_s), dated_s, 50 * (dated_s >= 400))
        for dated_s in range(0, 600, gap_s)
    ]
    third_s = [arrival_s for arrival_s, _, value in arrivals if value][2]
    firing = [second for second, stage in play(arrivals, 600) if stage.state() == "firing"]
    assert firing == list(range(math.ceil(third_s), 600))


def test_an_edit_in_mid_replay_does_not_make_old_samples_fire():
    stage = Stage(edited(("hw_errors, fires: {above: 10}", "hw_errors, fires: {above: 100}")))
    for ago_s in 100, 90, 80, 70:
        stage.hardware(50, ago_s=ago_s)
    stage.edit(edited())
    assert stage.state() == "unknown"
    stage.hardware(50)
    assert stage.state() == "firing"


def test_a_sender_so_late_that_it_is_forgotten_between_healthy_samples_fires_after_one_wait():
    stage, states = Stage(), []
    for value in [0] * 30 + [50] * 20:
        stage.expire(after_s=1.2)
        stage.hardware(value, gap_s=0, ago_s=119)
        states.append(stage.state())
    assert "firing" not in states[:32] and set(states[43:]) == {"firing"}


def test_late_samples_that_nothing_follows_count_once_the_next_is_overdue():
    states = [stage.state() for _, stage in play([(0, -42 + turn, 50) for turn in range(3)], 30)]
    assert states == ["unknown"] * 16 + ["firing"] * 14


def test_a_person_is_told_while_a_slow_replay_holds_an_action_back():
    arrivals = replayed(lambda dated_s: 50 * (dated_s >= 100), 5, 100, 200, 1.5)
    observations = [
        (stage.state(), bool(behind(stage.observations.tables, stage.time)))
        for _, stage in play(arrivals, 500)
    ]
    stages = list(dict.fromkeys(observations))
    assert stages == [("clear", False), ("unknown", False), ("unknown", True), ("firing", False)]


def site_with_heat():
    condition = "{signal: heat, fires: {above: 10}, clears: {below: 1}}"
    return Site(f"signals: {{heat: {{of: host}}}}\nconditions: {{bad: {condition}}}{DRAINS}")


def test_the_gate_and_the_replicas_act_when_the_wait_ends_with_no_further_sample():
    site = site_with_heat()
    site.send([Event(site.time - ago_s, "heat", host="h0", value=50) for ago_s in (42, 41, 40)])
    site.report("heat", 30, h1=0)  # A rehearsal has no ticks.
    assert 15 <= site.acted()["drain h0"] <= 20


def test_a_slow_replay_pages_and_drains_only_the_host_that_still_fails():
    site = site_with_heat()
    site.wait(110)
    for dated_s in range(0, 330, 3):
        site.wait(2)
        values = {"h0": 50, "h1": 50 * (dated_s < 200)}
        site.send([Event(START + dated_s, "heat", host=host, value=value) for host, value in values.items()])
    assert (list(site.acted()), {page.key for page in site.pages}) == (["drain h0"], {"behind heat"})


@pytest.mark.parametrize("errors_end_s", [70, math.inf])
def test_instances_that_are_replaced_in_mid_replay_pass_on_no_old_errors(errors_end_s):
    """The service is deployed at 25 s, and has errors from 30 s. Its sender is cut off from 20 s to 120 s."""
    shop, dated_s, hosts = Shop(), 20, {False: ("user0-a", "user0-b"), True: ("other1-a", "other2-a")}
    for second in range(21, 200):
        shop.run_until(START + second)
        shop.send(
            [
                Event(shop.time, "error_rate", name, f"{name}-{side}", value=0.002)
                for name in shop.names
                if name != "user0"
                for side in "ab"
            ]
        )
        if second == 25:
            shop.deploy("user0")
        if second == 132:
            moved = Service("user0", "shop", "t", hosts[True], "v2", ("db",))
            shop.order(records.Change(records.pack_patch(Patch(services=[moved]))))
            world = shop._gate.world
            shop.series = SeriesIndex(world.catalog, world.policy.signals, world.policy.labels)
        while dated_s < min(second, 20 + 3 * (second - 120)):
            dated_s += 1
            value = 0.5 if 30 <= dated_s < errors_end_s else 0.002
            shop.send(
                [
                    Event(START + dated_s, "error_rate", "user0", host, value=value)
                    for host in hosts[dated_s >= 132]
                ]
            )
    rollbacks_s = [decision.time - START for decision in shop.decisions if decision.outcome == "act"]
    assert [160 < at_s < 175 for at_s in rollbacks_s] == [True] * (errors_end_s == math.inf)
