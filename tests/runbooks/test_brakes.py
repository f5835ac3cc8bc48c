"""The `brake` rule, and `silent_for_s`, which needs one."""

import random
from functools import partial

import pytest

from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event
from galewatch.gate import records
from galewatch.gate.shard.health import PoolHealth
from galewatch.policy.partitions import PARTITIONS
from tests.evidence.stage import Stage
from tests.runbooks.site import DRAINS, Site, policy_of

BRAKE = "rules: {storm: {type: brake, actions: [drain], condition: bad, min_healthy: 0.5, lifts_after_s: 20}}"
HOT = "signals: {heat: {of: host}}\nconditions: {bad: {signal: heat, fires: {above: 10}, clears: {below: 1}}}"
MUTE = "signals: {heat: {of: host}}\nconditions: {bad: {signal: heat, silent_for_s: 40}}"


def heat(site, seconds, *values, gap_s=1.0):
    """One value for each host from h0 on. None is no sample."""
    site.report("heat", seconds, gap_s, **{f"h{at}": one for at, one in enumerate(values) if one is not None})


def blocked(site):
    return {(one.subject, one.rule) for one in site.decisions if one.outcome == "blocked"}


def test_exactly_the_least_share_is_enough():
    site = Site(HOT + DRAINS + BRAKE)
    heat(site, 10, 50, 50, 50, 0, 0, 0)
    assert (sorted(site.acted()), site.pages) == (["drain h0", "drain h1", "drain h2"], [])


def test_it_pages_at_once_and_lifts_only_after_a_spell_of_health():
    site = Site(HOT + DRAINS + BRAKE)
    heat(site, 10, 50, 50, 50, 50, 0, 0)
    assert (site.acted(), {page.key for page in site.pages}) == ({}, {"storm drain"})
    heat(site, 15, 50, 0, 0, 0, 0, 0)
    heat(site, 1, 50, 50, 50, 50, 0, 0)  # One bad sample makes a host pending, and the spell begins again.
    heat(site, 30, 50, 0, 0, 0, 0, 0)
    assert site.acted() == pytest.approx({"drain h0": 48}, abs=1.5)


def test_hosts_that_were_never_heard_or_have_fallen_silent_are_not_healthy():
    never, silent = (Site(HOT + DRAINS + BRAKE) for _ in range(2))
    heat(silent, 5, *[0] * 6)
    heat(silent, 125, 0, 0, 0)
    for site in never, silent:
        heat(site, 10, 50, 0, 0)
        assert (site.acted(), blocked(site)) == ({}, {("h0", "storm")})


def test_it_counts_only_what_it_selects_now_and_binds_every_target_but_no_person():
    site = Site(HOT + DRAINS + BRAKE.replace("min_healthy", "select: [role=db], min_healthy"))
    heat(site, 10, 50, 50, 50, 0, 0, 0)
    assert (list(site.acted()), blocked(site)) == ([], {("h0", "storm"), ("h1", "storm"), ("h2", "storm")})
    site.order(records.Request("drain", "h1", site.position, key="1", author="ada"))
    for host in "h3", "h4":
        site.relabel(host, role="db")
    heat(site, 30, 50, 50, 50, 0, 0, 0)
    assert list(site.acted()) == ["drain h1", "drain h0", "drain h2"]


def test_it_is_checked_again_before_an_approved_action_starts():
    site = Site(HOT + DRAINS + BRAKE)
    site.order(records.SetMode("drain", "approve", 600.0, key="1", author="ada"))
    heat(site, 10, 50, 0, 0, 0, 0, 0)
    (action,) = site.actions
    heat(site, 1, *[50] * 6)
    site.order(records.Approve(action, True, key="2", author="ada"))
    site.wait(10)
    assert site.actions[action].state == "cancelled"


@pytest.mark.parametrize("gap_s", [1, 10])
def test_a_silence_fires_beside_others_that_report_and_a_run_of_values_ends_it(gap_s):
    site = Site(MUTE + DRAINS + BRAKE)
    heat(site, 50, 99, 0, 0, 0, 0, gap_s=gap_s)
    heat(site, 200, None, 0, 0, 0, 0, gap_s=gap_s)
    heat(site, 50, 99, 0, 0, 0, 0, gap_s=gap_s)
    assert list(site.acted()) == ["drain h0", "undrain h0"]
    assert (
        90 <= site.acted()["drain h0"] <= 92.5
        and 250 + 3 * gap_s <= site.acted()["undrain h0"] <= 253 + 3 * gap_s
    )


@pytest.mark.parametrize(("silent_s", "acted"), [(0, []), (60, ["drain h0"])])
def test_values_that_are_too_old_to_count_neither_begin_nor_end_a_silence(silent_s, acted):
    """They may come from a slow clock, or be a dead host's backlog."""
    site = Site(MUTE + DRAINS + BRAKE)
    heat(site, 10, 0, 0, 0, 0, 0)
    heat(site, silent_s, None, 0, 0, 0, 0)
    for _ in range(60):
        site.send([Event(site.time - 200, "heat", host="h0", value=0)])
        heat(site, 1, None, 0, 0, 0, 0)
    assert list(site.acted()) == acted


def beat(site, seconds, **lags_s):
    """Each host's heartbeat comes every second, so late."""
    for _ in range(seconds):
        site.wait(1)
        site.send([Event(site.time - lag_s, "heat", host=host, value=0) for host, lag_s in lags_s.items()])


@pytest.mark.parametrize("usual_lag_s", [0, 50])
def test_heartbeats_that_were_held_up_for_a_whole_silence_end_none(usual_lag_s):
    site, others = Site(MUTE + DRAINS + BRAKE), {f"h{at}": usual_lag_s for at in range(1, 6)}
    beat(site, 30, h0=usual_lag_s, **others)
    beat(site, 55, **others)
    beat(site, 20, h0=usual_lag_s + 55, **others)
    assert list(site.acted()) == ["drain h0"]
    beat(site, 10, h0=usual_lag_s, **others)
    assert list(site.acted()) == ["drain h0", "undrain h0"]


def test_a_person_is_told_while_a_silence_stands_only_because_heartbeats_are_stale():
    site, others = Site(MUTE + DRAINS + BRAKE), {f"h{at}": 0 for at in range(1, 6)}
    beat(site, 30, h0=0, **others)
    beat(site, 55, **others)
    for lags_s, is_paged in ({}, False), ({"h0": 50}, True), ({}, False), ({"h0": 0}, False):
        beat(site, 60, **lags_s, **others)
        page = site._gate.memory.pages.listed.get("behind heat")
        assert bool(page and not page.resolved) == is_paged


@pytest.mark.parametrize("lag_s", [60, 200])
def test_stale_heartbeats_are_no_health_to_a_brake(lag_s):
    site = Site(MUTE + DRAINS + BRAKE)
    heat(site, 30, *[0] * 6)
    beat(site, 60, h1=lag_s, h2=lag_s, h3=lag_s, h4=0, h5=0)
    assert (site.acted(), blocked(site)) == ({}, {("h0", "storm")})


def test_time_in_which_nobody_reported_does_not_count():
    site = Site(MUTE + DRAINS + BRAKE)
    heat(site, 20, *[0] * 6)
    for _ in range(300):
        site.report("other", 1, h0=0)
    heat(site, 5, None, None, 0, 0, 0, 0)
    heat(site, 60, None, 0, 0, 0, 0, 0)
    assert site.acted() == pytest.approx({"drain h0": 360}, abs=2.5)


def test_hosts_that_are_half_way_to_silent_already_work_the_brake():
    site = Site(MUTE + DRAINS + BRAKE)
    heat(site, 20, *[0] * 6)
    heat(site, 15, None, 0, 0, 0, 0, 0)
    heat(site, 35, None, None, None, None, 0, 0)
    assert (site.acted(), blocked(site)) == ({}, {("h0", "storm")})


def test_an_edit_listens_for_those_that_had_reported_and_ends_no_silence():
    site = Site(HOT + DRAINS + BRAKE)
    heat(site, 10, *[0] * 6)
    for text in MUTE, MUTE.replace("40", "400"):
        site.order(records.Configure(site._gate.world.version, "replay", policy_of(text + DRAINS + BRAKE)))
        heat(site, 60, None, 0, 0, 0, 0, 0)
        assert list(site.acted()) == ["drain h0"]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (MUTE + DRAINS, r"actions.drain.when\[0\]: .*brake must name drain"),
        (MUTE.replace("{bad:", "{bad: {any: [mute]}, mute:") + DRAINS, "brake must name drain"),
        (MUTE.replace("40", "40, fires: {above: 1}"), "conditions.bad.fires: only signal and samples"),
        (HOT + DRAINS + BRAKE.replace("bad", "sad"), "rules.storm.condition: 'sad' is not declared"),
        (HOT + DRAINS + BRAKE.replace("[drain]", "[fence]"), "rules.storm.actions: 'fence' is not declared"),
    ],
)
def test_what_cannot_work_is_refused(text, message):
    with pytest.raises(InvalidInput, match=message):
        policy_of(text)


@pytest.mark.parametrize(
    ("back_for_s", "outcome", "acted"),
    [(600, "helped", ["cycle h1"]), (30, "did_not_help", ["cycle h1", "scrap h1"])],
)
def test_a_host_that_reports_again_is_judged_only_once_it_is_clear_or_silent_again(
    back_for_s, outcome, acted
):
    site = Site("""
signals: {beat: {of: host}}
conditions: {mute: {signal: beat, silent_for_s: 200}}
actions:
  cycle: {target: host, when: [{condition: mute, is: firing}], settles_s: 60}
  scrap: {target: host, when: [{condition: mute, is: firing}], after: cycle}
rules: {storm: {type: brake, actions: [cycle, scrap], condition: mute, min_healthy: 0.6}}
""")
    others = dict.fromkeys(("h0", "h2", "h3", "h4", "h5"), 1)
    site.report("beat", 30, 30, h1=1, **others)
    site.report("beat", 240, 30, **others)
    site.report("beat", back_for_s, 30, h1=1, **others)
    site.report("beat", 600 - back_for_s, 30, **others)
    assert (site.outcomes[1], list(site.acted())) == (outcome, acted)


@pytest.mark.parametrize("condition", [HOT, MUTE, HOT.replace("clears:", "samples: 2, out_of: 5, clears:")])
def test_a_count_that_is_kept_says_the_same_as_a_new_one(condition):
    """The fold tells it only of the samples that may matter."""
    stage, rng = Stage(policy_of(condition + DRAINS + BRAKE)), random.Random(0)
    count = partial(
        PoolHealth, stage.world.policy.rules["storm"], stage.observations.tables, range(PARTITIONS)
    )
    kept, counts = count(), set()
    for _ in range(150):
        hosts, values = (
            rng.sample(["h0", "h1", "h2"], rng.randint(1, 3)),
            rng.choice([[0], [0, 0, 5, 50], [50]]),
        )
        for _ in range(rng.randint(1, 8)):
            for host in hosts:
                stage.send("heat", rng.choice(values), host=host, gap_s=0)
            stage.expire(rng.choice([1, 5, 30]))
            fresh = count().count(stage.time)
            counts.add(fresh[""])
            assert kept.count(stage.time) == fresh
    assert len(counts) > 2


def test_it_waits_out_its_spell_although_a_stop_kept_every_need_from_it():
    site = Site(HOT + DRAINS + BRAKE)
    site.order(records.Stop(True, author="ada"))
    heat(site, 10, 50, 50, 50, 50, 0, 0)
    heat(site, 5, 50, 0, 0, 0, 0, 0)
    site.order(records.Stop(False, prefix=site.position, author="ada"))
    heat(site, 30, 50, 0, 0, 0, 0, 0)
    assert site.acted() == pytest.approx({"drain h0": 33}, abs=1.5)


def test_it_waits_out_its_spell_for_a_need_that_arises_after_the_outage():
    policy = HOT.replace("{bad:", "{warm: {signal: heat, fires: {above: 3}, clears: {below: 1}}, bad:")
    site = Site(policy + DRAINS + BRAKE.replace("condition: bad", "condition: warm"))
    heat(site, 5, *[0] * 6)
    heat(site, 10, *[5] * 6)
    heat(site, 5, *[0] * 6)
    heat(site, 30, 50, 0, 0, 0, 0, 0)
    assert site.acted() == pytest.approx({"drain h0": 38}, abs=1.5)
