"""A variant that has fired owes a healthy run, and nothing else ends its symptom."""

import random
from itertools import product

import msgspec
import numpy as np
import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import ENDED, Origin, variant
from galewatch.evidence.observations import Observations, Observed
from galewatch.evidence.unlabelled import await_labels
from galewatch.native.layouts import OWES
from galewatch.policy.world import Need
from galewatch_compat.from_0_6.debts import debts_from_0_6_0
from tests.evidence.stage import Stage, edited


def disk(name="sda", address="10.0.0.1", replica=None):
    return variant(Origin.SCRAPE, {"disk": name}, replica, {"instance": address})


SDA, SDB = disk(), disk("sdb")


def scrape(stage, values, times=1, gap_s=1, ago_s=0, signal="hw_errors"):
    for _ in range(times):
        stage.time += gap_s
        events = [Event(stage.time - ago_s, signal, host="h0", value=value) for value in values.values()]
        stage.append(events, list(values))
    return stage.state(condition=stage.world.policy.actions["drain_host"].when[0].condition)


@pytest.mark.parametrize("seed", [*range(60), 137, 233, 585])
def test_only_a_healthy_run_ends_a_symptom(seed):
    """sda fires, and then anything happens but three healthy readings of it in a row. Then it is repaired."""
    draw, stage = random.Random(seed), Stage()
    signal, condition, above, address, replica, healthy = "hw_errors", "host_faulty", 10, 0, "a", 0
    scrape(stage, {disk("sda", "0", "a"): 50, disk("sdb", "0", "a"): 0}, times=3)
    for turn in range(60):
        sda, sdb = (disk(name, str(address), replica) for name in ("sda", "sdb"))
        what = draw.choice(["scrape"] * 4 + ["sdb", "silence", "end", "move", "replica", "edit", "restart"])
        if what == "scrape":
            for value in [draw.choice([50, 5, None, 0])] * draw.randint(1, 4):
                value = 5 if value == 0 and healthy == 2 else value
                healthy = healthy + 1 if value == 0 else 0 if value else healthy
                state = scrape(stage, dict(draw.sample([(sda, value), (sdb, 0)], 2)), signal=signal)
                assert state != "clear", turn
        elif what == "sdb":
            scrape(stage, {sdb: 0}, times=4, gap_s=draw.choice([1, 50]), signal=signal)
        elif what == "silence":
            stage.expire(after_s=draw.choice([100, 130, 5000]))
        elif what in ("end", "move"):
            scrape(stage, {sda | ENDED: None}, signal=signal)
            address, healthy = (turn + 1, 0) if what == "move" else (address, healthy)
        elif what == "replica":
            replica, healthy = f"r{turn}", 0
        elif what == "edit":
            signal = draw.choice([signal, "hw_errors", f"errors_{turn}"])
            condition, above = draw.choice([condition, f"sick_{turn}"]), draw.choice([above, 4, 10, 60])
            changes = ("hw_errors", signal), ("host_faulty", condition), ("above: 10}", f"above: {above}}}")
            stage.edit(edited(*changes))
        else:
            stage.restart()
        assert stage.state(condition=condition) != "clear", (turn, what)
    stage.expire(after_s=130)
    state = scrape(stage, {sda: 0, sdb: 0}, times=5, signal=signal)
    assert state == "clear" or stage.observations.lost_firing(stage.time)


def test_a_variant_that_came_back_from_silence_is_not_forgotten():
    stage = Stage()
    scrape(stage, {SDA: 50, SDB: 0}, times=3)
    stage.expire(after_s=200)
    scrape(stage, {SDA: 50, SDB: 0}, times=2)
    scrape(stage, {SDA | ENDED: None})
    assert scrape(stage, {SDB: 0}, times=40, gap_s=10) == "unknown"
    assert stage.observations.lost_firing(stage.time) == [stage.series()]
    stage.retract([stage.series()], 1, stage.head)
    stage.expire()
    assert scrape(stage, {SDB: 0}, times=3) == "clear"


def test_a_recovery_that_is_retracted_is_owed_again():
    stage = Stage()
    scrape(stage, {SDA: 50, SDB: 0}, times=3)
    first = stage.head + 1
    scrape(stage, {SDA: 0, SDB: 0}, times=8)
    stage.retract([stage.series()], first, stage.head)
    stage.expire(after_s=300)
    assert scrape(stage, {SDB: 0}, times=4) == "unknown"


@pytest.mark.parametrize(("spared", "owes"), [(0, False), (4, False), (7, True), (11, True)])
def test_a_recovery_is_not_owed_again_if_its_firing_is_retracted_too(spared, owes):
    stage, heads = Stage(), [0]
    for value in [0] * 4 + [50] * 7 + [0] * 16 + [50] * 3:
        scrape(stage, {SDA: value})
        heads.append(stage.head)
    stage.retract([stage.series()], heads[spared] + 1, stage.head)
    stage.expire(after_s=200)
    assert bool(stage.observations.lost_firing(stage.time)) == owes


def test_a_new_server_must_show_a_healthy_run():
    stage = Stage()
    scrape(stage, {disk(replica="a"): 50}, times=3)
    assert scrape(stage, {disk(replica="b"): 5}, times=20, gap_s=10) == "unknown"
    assert scrape(stage, {disk(replica="b"): 0}, times=3) == "clear"


@pytest.mark.parametrize("was_sent_before", [False, True])
def test_a_renamed_signal_is_unknown_until_its_own_run(was_sent_before):
    stage = Stage(edited(("signals:", "signals:\n  errors: {of: host}")))
    scrape(stage, {SDA: 50, SDB: 0}, times=3)
    stage.hardware(0, host="h1")
    stage.time += 1
    if was_sent_before:
        stage.append([Event(stage.time, "errors", host="h0", value=v) for v in (5, 0)], [SDA, SDB])
    stage.edit(edited(("hw_errors", "errors")))
    assert [stage.state(host) for host in ("h0", "h1", "h2")] == ["unknown", "unknown", "clear"]
    assert scrape(stage, {SDB: 0, SDA: 5}, times=4, signal="errors") == "unknown"
    assert scrape(stage, {SDB: 0, SDA: 0}, times=3, signal="errors") == "clear"
    assert stage.observations.silent_hosts(stage.time + 115) == {"h1"}


def test_a_condition_that_moves_from_a_host_to_its_instances_brings_its_debts():
    stage = Stage()
    stage.hardware(50, 50, 50)
    stage.edit(edited(("hw_errors: {of: host}", "hw_errors: {of: instance}")))
    assert [stage.state(host) for host in ("h0", "h1")] == ["unknown", "clear"]
    stage.hardware(0, 0, 0, service="cart")
    assert stage.state() == "clear"


@pytest.mark.parametrize("before", ["host", "instance", "tenant"])
@pytest.mark.parametrize("after", ["host", "instance", "tenant"])
def test_a_firing_condition_may_move_to_any_kind_of_subject(before, after):
    def policy(signal, of):
        condition = f"spare: {{signal: {signal}, fires: {{above: 1}}, clears: {{below: 1}}}}"
        return edited(
            ("signals:", f"signals:\n  {signal}: {{of: {of}}}"),
            ("conditions:", f"conditions:\n  {condition}"),
        )

    stage = Stage(policy("old", before))
    stage.send("old", 5, 5, 5, service="cart", host="h0", tenant="t")
    stage.edit(policy("new", after))
    is_related = before == after or "tenant" not in (before, after)
    assert stage.state(condition="spare") == ("unknown" if is_related else "clear")


def test_a_host_whose_series_have_ended_stays_silent_through_a_rename():
    stage = Stage()
    scrape(stage, {SDA: 0}, times=3)
    scrape(stage, {SDA | ENDED: None})
    stage.edit(edited(("hw_errors", "errors")))
    assert stage.observations.silent_hosts(stage.time) == {"h0"}


def test_a_renamed_and_retuned_condition_takes_no_value_for_healthy():
    stage = Stage()
    stage.hardware(50, 50, 50, None, None, None, None)
    stage.edit(edited(("host_faulty", "host_sick"), ("above: 10}", "above: 20}")))
    assert stage.state(condition="host_sick") == "unknown"


def test_a_backlog_from_an_exporter_that_has_moved_counts_for_nothing():
    stage = Stage()
    scrape(stage, {SDA: 50}, times=6)
    scrape(stage, {SDA | ENDED: None})
    assert scrape(stage, {disk(address="10.0.0.2"): 0}, times=4) == "clear"
    assert scrape(stage, {SDA: 50}, times=5, ago_s=11) == "clear"


def test_a_recovery_is_dated_by_the_variant_that_recovered():
    stage = Stage()
    scrape(stage, {SDA: 50, SDB: 5}, times=3)
    scrape(stage, {SDA: 0, SDB: 5}, times=3)
    assert (stage.state(), stage.reading().dated) == ("clear", stage.time - 2)


def test_the_slower_server_of_a_pair_clears_too():
    stage, fast, slow = Stage(), disk(replica="a"), disk(replica="b")
    scrape(stage, {slow: 50}, times=3, gap_s=3)
    for _ in range(5):
        scrape(stage, {fast: 0}, times=2)
        scrape(stage, {fast: 0, slow: 0})
    assert stage.state() == "clear"


@pytest.mark.parametrize(
    ("skew_s", "gap_s"), [*product([-118, -100, -60, 0, 30, 3600], [1.2, 25, 60]), (-119, 25), (-119, 60)]
)
def test_a_constant_skew_changes_no_run(skew_s, gap_s):
    stage, states = Stage(), []
    stage.hardware(*[0] * 16, ago_s=-skew_s)  # Until then, a slow clock may be a backlog.
    for value in 50, 50, 0, 50, 50, 50, 0, 0, 0:
        stage.expire(after_s=gap_s)
        stage.hardware(value, gap_s=0, ago_s=-skew_s)
        states.append(stage.state())
    assert [state == "firing" for state in states] == [False] * 5 + [True] * 3 + [False]
    assert states[-1] == "clear"


@pytest.mark.parametrize("lag_s", [0.5, 10, 40])
def test_a_second_copy_from_a_fast_clock_makes_no_run(lag_s):
    stage, sent = Stage(), []
    for value in 50, 51, 0, 52, 53, 0.5, 54, 55:
        stage.time += 1.2
        sent.append(Event(stage.time + 30, "hw_errors", host="h0", value=value))
        stage.append(sent[-1:])
    stage.time += lag_s
    stage.append(sent)
    assert stage.notes.moves == []


def test_a_clock_that_is_put_right_is_heard_at_once():
    stage = Stage()
    stage.hardware(0, 0, 0, 0, 0, ago_s=-3600)
    stage.hardware(50, 50, 50)
    assert stage.state() == "firing"


def test_readings_that_differ_make_a_run_however_unevenly_they_come():
    stage = Stage()
    states = [scrape(stage, {SDA: value}, gap_s=gap_s) for value, gap_s in ((25, 1), (31, 2), (40, 0.5))]
    assert states == ["clear", "clear", "firing"]


def labelled(stage, signal="hw_errors", **disks):
    stage.time += 1
    stage.append(
        [Event(stage.time, signal, host="h0", value=v, labels={"disk": d}) for d, v in disks.items()]
    )
    return stage.state()


def test_labels_tell_the_series_of_plain_events_apart():
    stage = Stage()
    assert labelled(stage, sda=11, sdb=12, sdc=13) == "clear"
    assert [labelled(stage, sda=50, sdb=0, sdc=0.1, sdd=0.2) for _ in range(4)] == ["clear"] + ["firing"] * 3
    labelled(stage, "burn_in", sda=1, sdb=0)
    assert stage.observations.fact_says(stage.series("burn_in"), 1)


def test_plain_events_with_a_label_for_each_request_are_reported():
    stage = Stage()
    for number in range(40):
        labelled(stage, **{f"request {number}": 50})
    assert stage.observations.crowded(stage.time) == [stage.series()]


@pytest.mark.parametrize(
    ("values", "in_force", "owes"), [(0, False, True), (2, True, True), (2, False, False)]
)
def test_rows_of_0_6_0_get_their_debts(values, in_force, owes):
    """With further values it has come back from silence, and 0.6.0 had forgotten that it fired."""
    stage = Stage()
    scrape(stage, {SDA: 50, SDB: 0}, times=3)
    stage.expire(after_s=200)
    scrape(stage, {SDA: 50}, times=values)
    stage.observations.tables.by_condition["host_faulty"].rows["flags"] &= ~np.uint32(OWES)
    saved = stage.observations.save()
    plain, (table,) = msgspec.msgpack.decode(stage.saved()), saved.tables
    plain["tables"][0]["rows"] |= {"offset": len(plain["records"]), "plan": []}  # 0.6.0 did not pack rows.
    plain["records"] += table.rows.read(saved.records).tobytes()
    debts_from_0_6_0(plain, stage.world, [Need("drain_host", "h0")] * in_force)
    stage.observations = Observations(stage.world, stage.notes)
    stage.observations.restore(msgspec.msgpack.decode(msgspec.msgpack.encode(plain), type=Observed))
    stage.expire(after_s=300)
    assert scrape(stage, {SDB: 0}, times=3) == ("unknown" if owes else "clear")


@pytest.mark.parametrize(("stored_later", "is_its_sender"), [(0, True), (5, True), (100, False)])
def test_a_plain_series_that_fired_under_0_6_0_recovers_by_its_labelled_samples(stored_later, is_its_sender):
    """0.6.0 may have stored more of its samples after the last that it confirmed."""
    stage = Stage()
    stage.hardware(50, 50, 50)
    await_labels(stage.observations, stage.time)
    stage.restart()
    stage.hardware(*[50] * stored_later, gap_s=10)
    last = "clear" if is_its_sender else "firing"
    assert [labelled(stage, sda=0) for _ in range(3)] == ["firing", "firing", last]


def test_a_healthy_disk_does_not_pay_for_one_that_shared_its_row_under_0_6_0():
    """sda is then between the thresholds, so it has not recovered."""
    stage = Stage()
    stage.hardware(50, 50, 50)  # These are sda's, whose labels 0.6.0 ignored.
    await_labels(stage.observations, stage.time)
    stage.restart()
    assert "clear" not in [labelled(stage, sdb=0, sda=5) for _ in range(5)]


@pytest.mark.parametrize(("before", "after", "state"), [(0, 50, "firing"), (50, 0, "clear")])
def test_the_servers_of_an_ha_pair_do_not_keep_breaking_each_others_runs(before, after, state):
    """Both miss two scrapes just as the value changes. Each then starts its run afresh, but only once."""
    stage, pair = Stage(), [disk(replica=one) for one in "ab"]

    def scrapes(value, times):
        return [scrape(stage, {one: value}, gap_s=gap_s) for _ in range(times) for one, gap_s in gaps][-1]

    gaps = list(zip(pair, (10, 5), strict=True))
    scrapes(before, 5)
    scrapes(after, 1)
    stage.time += 30
    assert scrapes(after, 3) == state


def test_three_equal_values_at_uneven_gaps_make_a_run():
    stage = Stage()
    for gap_s in 1, 0.051, 0.022:
        stage.hardware(50, gap_s=gap_s)
    assert stage.state() == "firing"
