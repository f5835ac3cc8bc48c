"""Several series of one subject, senders that repeat readings, and alerts."""

import itertools
import random

import msgspec
import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.variants import UNLABELLED, Origin, variant
from galewatch.evidence.premises import Premises
from galewatch.native.table_layout import VARIANTS_MAX
from galewatch.policy.world import Need
from tests.evidence.stage import START, Stage, edited

SDA, SDB = (variant(Origin.SCRAPE, {"disk": disk}) for disk in ("sda", "sdb"))
LEFT, RIGHT = (variant(Origin.SCRAPE, {}, replica) for replica in ("left", "right"))
RULE = variant(Origin.RULE, {})
FAN, DISK = (variant(Origin.ALERT, {"part": part}) for part in ("fan", "disk"))


def scrape(stage, times, values, gap_s=1):
    for _ in range(times):
        stage.time += gap_s
        for one, value in values.items():
            stage.hardware(value, variant=one, gap_s=0)


def test_a_healthy_disk_neither_hides_nor_clears_a_failing_one():
    stage = Stage()
    scrape(stage, 3, {SDA: 0, SDB: 50})
    assert stage.state() == "firing"
    scrape(stage, 5, {SDA: 50, SDB: 0})
    assert stage.state() == "firing"
    scrape(stage, 3, {SDA: 0, SDB: 0})
    assert stage.state() == "clear"


def test_bad_samples_of_different_disks_are_no_run():
    stage = Stage()
    scrape(stage, 2, {SDA: 50, SDB: 50})
    assert (stage.state(), stage.reading().run) == ("clear", 2)


def test_a_silent_variant_is_forgotten_if_it_was_clear():
    stage = Stage()
    scrape(stage, 3, {SDA: 0, SDB: 0})
    scrape(stage, 20, {SDA: 0}, gap_s=10)
    assert stage.state() == "clear"
    scrape(stage, 1, {SDB: 0})
    assert (stage.state(), stage.reading().since) == ("clear", 0)


def test_a_variant_that_falls_silent_while_firing_leaves_its_subject_unknown():
    stage = Stage()
    scrape(stage, 3, {SDA: 0, SDB: 50})
    lost_at = stage.time + 120
    scrape(stage, 11, {SDA: 0}, gap_s=10)
    assert stage.observations.next_silence(stage.series(), stage.time) == lost_at
    scrape(stage, 9, {SDA: 0}, gap_s=10)
    assert (stage.state(), stage.observations.lost_firing(stage.time)) == ("unknown", [stage.series()])
    scrape(stage, 2, {SDA: 0, SDB: 0})
    assert stage.state() == "unknown"
    scrape(stage, 1, {SDA: 0, SDB: 0})
    assert (stage.state(), stage.observations.lost_firing(stage.time)) == ("clear", [])


def test_a_new_variant_of_a_silent_subject_starts_unknown():
    stage = Stage()
    scrape(stage, 3, {SDA: 0})
    scrape(stage, 1, {SDB: 0}, gap_s=200)
    assert stage.state() == "unknown"


def test_variants_are_bounded_and_a_failing_one_still_finds_room():
    stage = Stage()
    scrape(stage, 2, {variant(Origin.SCRAPE, {"cpu": str(n)}): 0 for n in range(3 * VARIANTS_MAX)})
    scrape(stage, 3, {SDA: 50})
    assert (stage.state(), stage.rows()) == ("firing", VARIANTS_MAX)


def test_variants_that_come_and_go_reuse_their_rows():
    stage = Stage()
    for number in range(50):
        scrape(stage, 1, {variant(Origin.SCRAPE, {"pod": str(number)}): 0}, gap_s=50)
    assert (stage.state(), stage.rows()) == ("clear", 3)


def test_labelled_twins_keep_their_own_runs_and_a_dead_one_is_forgotten():
    stage = Stage()
    scrape(stage, 2, {LEFT: 50, RIGHT: 50})
    assert stage.state() == "clear"
    scrape(stage, 1, {LEFT: 50, RIGHT: 50})
    assert stage.state() == "firing"
    scrape(stage, 13, {LEFT: 0}, gap_s=10)
    assert (stage.state(), stage.observations.lost_firing(stage.time)) == ("clear", [])


@pytest.mark.parametrize("offsets", [[0.01], [2], [3.5], [5], [7.4], [9], [13], [0.1, 0.1]])
def test_servers_with_no_replica_label_need_three_scrapes_between_them(offsets):
    stage, states = Stage(edited(scrape_s=15)), []
    for value in 0, 50, 50, 50:
        for gap_s in 15 - sum(offsets), *offsets:
            stage.hardware(value, variant=SDA, gap_s=gap_s)
        states.append(stage.state())
    assert states == ["clear", "clear", "clear", "firing"]


def test_a_pair_with_no_replica_label_needs_three_scrapes_to_clear_too():
    stage, states = Stage(edited(scrape_s=15)), []
    for value in *[50] * 8, 0, 0, 0:
        for gap_s in 9, 6:
            stage.hardware(value, variant=SDA, gap_s=gap_s)
        states.append(stage.state())
    assert states[-3:] == ["firing", "firing", "clear"]


def test_a_server_with_a_replica_label_may_miss_scrapes():
    stage = Stage()
    for gap_s in 1, 1, 20:
        stage.hardware(50, variant=LEFT, gap_s=gap_s)
    assert stage.state() == "firing"


@pytest.mark.parametrize("pause_s", [3, 15, 100])
def test_a_pause_before_a_run_does_not_delay_it(pause_s):
    stage = Stage()
    stage.hardware(0, 0, 0, 0, variant=SDA)
    for value, was, state in (50, "clear", "firing"), (0, "firing", "clear"), (50, "clear", "firing"):
        stage.time += pause_s
        stage.hardware(value, value, variant=SDA)
        assert stage.state() == was
        stage.hardware(value, variant=SDA)
        assert stage.state() == state
        stage.hardware(*[value] * 9, variant=SDA)


def test_a_long_gap_that_recurs_is_the_interval_and_no_pause():
    stage, states = Stage(edited(scrape_s=15)), []
    for value in *[0] * 5, *[50] * 5, 0, 0, 0:
        for gap_s in 13, 1, 1:
            stage.hardware(value, variant=SDA, gap_s=gap_s)
        states.append(stage.state())
    assert states == ["clear"] * 7 + ["firing"] * 5 + ["clear"]


def test_a_lone_server_with_jitter_needs_no_fourth_scrape():
    stage = Stage()
    for value, gap_s in (0, 5), (50, 5.5), (50, 4), (50, 6):
        stage.hardware(value, variant=SDA, gap_s=gap_s)
    assert stage.state() == "firing"


@pytest.mark.parametrize(("one", "declared", "scrape_s"), [(RULE, "", 60), (RULE, 5, 5), (SDA, 5, 5)])
def test_a_rule_that_runs_each_second_needs_three_scrapes(one, declared, scrape_s):
    stage = Stage(edited(("format: 1", f"format: 1\nscrape_interval_s: {declared or 'null'}")))
    stage.hardware(0, *[50] * (2 * scrape_s - scrape_s // 60), variant=one)
    assert (stage.state(), stage.reading().run) == ("clear", 2)
    stage.hardware(50, variant=one)
    assert stage.state() == "firing"


def alerting():
    return Stage(
        edited(
            (
                "fires: {above: 10}, clears: {below: 1}",
                "fires: {above: 0.5}, clears: {below: 0.5}, samples: 1",
            )
        )
    )


def notify(stage, value, ts, after_s=1):
    stage.time += after_s
    stage.append([Event(ts, "hw_errors", host="h0", value=value)], [FAN])
    return stage.state()


def test_an_alert_that_fires_again_with_its_first_start_is_unknown_until_it_is_repeated():
    stage, began = alerting(), START - 3600
    assert [notify(stage, 1, began), notify(stage, 0, START)] == ["firing", "clear"]
    assert [notify(stage, 1, began, after_s) for after_s in (1, 1, 60)] == ["unknown", "unknown", "firing"]
    assert [notify(stage, 0, stage.time), notify(stage, 1, stage.time)] == ["clear", "firing"]


@pytest.mark.parametrize("seed", range(40))
def test_an_alert_that_has_ended_ends_clear_and_never_fires_again_however_its_peers_take_turns(seed):
    """Each Alertmanager peer sends what it saw 15 s earlier for each peer that goes before it."""
    draw, stage, sent = random.Random(seed), alerting(), [(0, 1), (100, 0)]
    for lag_s in range(15, 15 * draw.randint(2, 5), 15):
        stale_at = 100 + lag_s - draw.uniform(0, 15)
        sent += [(stale_at, 1), (stale_at + lag_s + 1, 0)]
    sent.sort()
    states = [
        notify(stage, value, START if value else START + 100, after_s=at - before)
        for (before, _), (at, value) in itertools.pairwise([(-1, 0), *sent])
    ]
    assert states[-1] == "clear" and "firing" not in states[states.index("clear") :]


TWICE_BEHIND_THREE_PEERS = (1, 1), (0, 11), (1, 1), (0, 11), (1, 34), (0, 41), (1, 34), (0, 11)
"""Values and dates from real Alertmanagers. The last makes the second peer drop its own "resolved"."""


def test_an_alert_that_fired_twice_ends_clear_though_its_last_resolved_is_of_the_first_time():
    stage = alerting()
    states = [notify(stage, value, START + ts, after_s=8) for value, ts in TWICE_BEHIND_THREE_PEERS]
    assert states[-4:] == ["firing", "clear", "unknown", "clear"]


def test_a_late_copy_of_a_firing_alert_supports_nothing_and_is_reported_as_lost():
    stage = alerting()
    states = [notify(stage, value, ts) for value, ts in ((1, START - 60), (0, START), (1, START - 60))]
    assert (states[-1], stage.observations.lost_firing(stage.time + 121)) == ("unknown", [stage.series()])


@pytest.mark.parametrize("began_again", [START - 60, START + 2])
def test_a_late_copy_of_a_resolved_alert_clears_nothing(began_again):
    stage = alerting()
    for value, ts in (1, START - 60), (0, START), (1, began_again), (1, began_again):
        notify(stage, value, ts, after_s=30)
    assert [notify(stage, 0, START), notify(stage, 0, stage.time)] == ["firing", "clear"]


@pytest.mark.parametrize("before", [[1], [1, 0]])
def test_an_alert_with_no_value_is_unknown_at_once(before):
    stage = alerting()
    stage.hardware(*before, None, variant=FAN)
    assert stage.state() == "unknown"
    assert bool(stage.observations.lost_firing(stage.time + 121)) == (before == [1])


@pytest.mark.parametrize(("began_s_ago", "failing"), [(30, ("service_errors",)), (5, ())])
def test_an_alert_that_began_before_a_deploy_is_not_blamed_on_it(began_s_ago, failing):
    stage = Stage(edited(("reset_by_deploy: true", "reset_by_deploy: true, samples: 1")))
    stage.deploy("v2")
    stage.errors(1, gap_s=10, ago_s=began_s_ago, variant=FAN)
    assert (stage.state(condition="service_errors"), stage.release().failing_before) == ("firing", failing)


def test_one_alerts_resolution_does_not_clear_another():
    stage = alerting()
    scrape(stage, 1, {FAN: 1, DISK: 1})
    scrape(stage, 1, {FAN: 0})
    assert stage.state() == "firing"


def test_a_resolved_alert_proves_recovery_only_once_it_has_lasted_and_the_host_is_alive():
    stage = alerting()
    stage.hardware(1, 0, variant=FAN)
    stage.hardware(1, 0, variant=FAN, host="h1")

    def unproven():
        return [
            stage.observations.recovery_is_unproven(stage.series(host=h), stage.time) for h in ("h0", "h1")
        ]

    stage.errors(0, hosts=["h0", "h1"])
    stage.errors(*[0] * 29, gap_s=10, hosts=["h0"])
    assert unproven() == [True, True]
    stage.errors(0, gap_s=20, hosts=["h0"])
    assert unproven() == [False, True]


@pytest.mark.parametrize("boots", [1, 2])
@pytest.mark.parametrize("off_s", [50, 100, 400])
@pytest.mark.parametrize("gaps_s", [[1], [15], [0.4, 14.6], [0.4, 0.4, 14.2]])
def test_the_wait_for_a_resolved_alert_starts_again_when_its_host_comes_back(gaps_s, off_s, boots):
    stage, gaps = alerting(), itertools.cycle(gaps_s)

    def proven_while_alive(for_s):
        began, proven = stage.time, []
        while stage.time < began + for_s:
            stage.errors(0, gap_s=next(gaps), hosts=["h0"])
            proven.append(not stage.observations.recovery_is_unproven(stage.series(), stage.time))
        return proven

    stage.hardware(1, variant=FAN)
    proven_while_alive(400)
    stage.hardware(0, variant=FAN)
    for alive_s in [60] * (boots - 1) + [280]:
        stage.expire(after_s=off_s)
        assert not any(proven_while_alive(alive_s))
        stage.restart()
    assert proven_while_alive(50)[-1]


def test_a_fleet_of_alerts_alone_is_called_blind_in_minutes_though_the_policy_allows_a_day():
    stage = Stage(edited(("unknown_after_s: 120", "unknown_after_s: 86400")))
    stage.hardware(1, 0, variant=FAN)
    undo = Need("undrain_host", "h0")
    assert [
        Premises(undo, stage.observations, stage.time + after_s).is_blind() for after_s in (590, 610)
    ] == [
        False,
        True,
    ]


def test_a_resolved_alert_never_falls_silent_and_a_firing_one_does():
    stage = alerting()
    stage.hardware(1, 0, variant=FAN)
    stage.hardware(1, variant=FAN, host="h1")
    stage.time += 3600
    assert (stage.state("h0"), stage.state("h1")) == ("clear", "unknown")
    assert (
        stage.observations.silence(stage.time)["hw_errors"],
        stage.observations.silent_hosts(stage.time),
    ) == (
        (0, 0),
        set(),
    )
    assert stage.observations.lost_firing(stage.time) == [stage.series(host="h1")]
    stage.hardware(1, variant=FAN)
    assert stage.state("h0") == "firing"


def test_the_first_labelled_variant_takes_over_from_one_that_was_stored_without_labels():
    stage = Stage()
    scrape(stage, 3, {UNLABELLED | Origin.SCRAPE: 50})
    scrape(stage, 1, {SDA: 0})
    assert stage.state() == "firing"
    scrape(stage, 2, {SDA: 0})
    assert stage.state() == "clear"


@pytest.mark.parametrize(
    ("source", "origin"), [("prometheus/a", Origin.SCRAPE), ("alertmanager", Origin.ALERT)]
)
def test_a_frame_of_the_first_format_has_its_sources_origin(source, origin):
    stage = Stage()
    stage.hardware(50)
    _, version, _, columns, details, *_ = msgspec.msgpack.decode(stage.entries[0].payload)
    old = msgspec.structs.replace(
        stage.entries[0], payload=msgspec.msgpack.encode([1, version, [source], columns, details])
    )
    assert Frame(old).variants().tolist() == [UNLABELLED | origin]


@pytest.mark.parametrize("is_in_step", [True, False])
def test_one_server_of_a_pair_makes_no_run_across_scrapes_that_only_the_other_saw(is_in_step):
    stage, late = Stage(), []
    for value, is_down in (0, 0), (0, 0), (50, 0), (50, 1), (0, 1), (0, 1), (0, 1), (50, 0), (50, 0):
        scrape(stage, 1, {} if is_down else {LEFT: value}, gap_s=5)
        late.append(Event(stage.time + 0.001, "hw_errors", host="h0", value=value))
        if is_in_step or len(late) < 3:
            stage.append(late[-1:], [RIGHT])
    assert (stage.state(), stage.reading().run) == ("clear", 2)
