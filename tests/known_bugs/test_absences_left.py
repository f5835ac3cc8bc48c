"""Old samples that can still pass for new ones, and faults that get their action late or not at all."""

from galewatch.ingest.queries import decode_answer
from galewatch.ingest.scrape_dates import Query
from tests.evidence import test_absence
from tests.evidence.stage import Stage
from tests.evidence.test_catching_up import play
from tests.gate.deploys.test_replaced_in_turn import V1, V2, on_v2, paged, swap
from tests.gate.pods import Web
from tests.known_bugs.staging import given, with_control
from tests.runbooks.asking import START, measure, serving
from tests.runbooks.gateway import Gateway
from tests.runbooks.site import DRAINS, Site
from tests.runbooks.test_brakes import BRAKE, MUTE, beat
from tests.runbooks.test_counter_resets import POLICY
from tests.runbooks.test_held_values_and_late_series import replay_into_a_store
from tests.runbooks.test_totals_under_new_starts import states_over


@with_control("is_new_asker", False, True, "5340: only the asker knows that a series used to be prompt")
def test_5340_a_slow_replay_into_a_store_is_not_acted_on_by_a_member_that_takes_over(is_new_asker):
    assert "firing" not in replay_into_a_store(1.05, 200, is_new_asker)


@with_control("every", 5, 1, "5341: each healthy pod that leaves outweighs one that had fired")
def test_5341_pods_that_fire_in_turn_page_however_many_healthy_ones_an_autoscaler_removes(every):
    web, names = on_v2()
    for turn in range(18):
        at = turn % 6
        if turn % every == 0:
            web.update(extra := [f"{names[0]}x{turn}"])
            web.scrape(names + extra)
            web.update(remove=extra)
        web.scrape(names[:at] + names[at + 1 :], [names[at]])
        swap(web, names, at)
    assert paged(web) == ["deploy cut short"]


@with_control("restarts", False, True, "2054: an unchanged total under a new start may be passed on")
def test_2054_a_checker_that_counts_as_many_errors_in_each_run_fires(restarts):
    lives, total, step = ([1] * 16, 300, 0) if restarts else ([16], 0, 300)
    assert states_over(Gateway(POLICY), lives, total, step)[-1] == "firing"


@with_control("pause_s", 0, 10, "355: the stopped pods' last samples are awaited for two minutes")
def test_355_a_deploy_that_stops_its_pods_before_it_starts_new_ones_is_rolled_back_in_time(pause_s):
    web = Web(6, V1)
    web.scrape(V1, times=6)
    web.wait(pause_s)
    web.deploy("v2")
    web.update(V2, V1, version="v2")
    web.scrape(bad=V2, times=5)
    assert web.proposed == ("v2", "v1")


@with_control("overlaps", False, True, "5501: a count cannot say which series a newcomer replaces")
def test_5501_an_overlap_under_an_aggregate_does_not_stand_in_for_a_silent_series(tmp_path, overlaps):
    history = {
        'health{of="a"}': [0] * 12 + [None] * 30,
        'health{of="b",instance="old"}': [0] * 42,
        'health{of="b",instance="new"}': [None] * 25 + [0 if overlaps else None] * 17,
    }
    sites = test_absence.Sites(test_absence.POLICY.replace("of: site", "of: site, query: max(health)"))
    query, shift = Query.all_of(sites.world.policy)["ceph"], sites.time - START
    with serving(tmp_path, history) as ask:
        for now in range(START + 1, START + 15 * 30, 15):
            sites.time = now + shift
            for one in (measured := measure(ask, query, now)):
                one.ts += shift
            sites.take(decode_answer("ceph", measured, sites.reader, sites.time))
            sites.expire()
    assert not sites.is_well()


@with_control("first_fall_s", 0, 28, "5504: each fall of under 30 s becomes the usual lag")
def test_5504_a_sender_that_falls_behind_in_two_steps_is_not_acted_on(first_fall_s):
    lags_s = [0] * 6 + [first_fall_s] * 20 + [56] * 100
    arrivals = [(dated_s + lag_s, dated_s, 50 * (30 <= dated_s < 55)) for dated_s, lag_s in enumerate(lags_s)]
    assert "firing" not in {stage.state() for _, stage in play(arrivals, 150)}


@with_control("prompt_samples", 0, 5, "5505: a new series goes by the lag of its subject's last to end")
def test_5505_a_new_series_that_is_always_late_fires_although_a_prompt_one_has_ended(prompt_samples):
    stage = Stage()
    for _ in range(prompt_samples):
        stage.hardware(0, gap_s=1, variant=1 << 16)
    stage.expire(after_s=600)
    for _ in range(100):
        stage.hardware(50, gap_s=1, ago_s=45, variant=2 << 16)
        stage.expire()
    assert stage.state() == "firing"


@with_control("is_new", False, True, "5503: nothing says that a new subject's sender used to be prompt")
def test_5503_a_slow_replay_of_a_subject_that_began_in_the_outage_is_not_acted_on(is_new):
    stage = Stage()
    stage.hardware(0, 0, 0, host="h1" if is_new else "h0", gap_s=1)
    stage.time += 60
    for _ in range(40):
        stage.hardware(0, host="h1", gap_s=1, ago_s=60)
        stage.hardware(50, gap_s=0, ago_s=60)
        stage.expire()
    assert stage.state() != "firing"


@with_control("beats", 30, 1, "5506: a row that fired before it learnt its lag takes that for 0")
def test_5506_a_host_that_is_always_late_ends_a_silence_that_began_with_no_usual_lag(beats):
    """After one heartbeat a row knows no lag, as after an upgrade from 0.10.0."""
    site, others = Site(MUTE + DRAINS + BRAKE), {f"h{at}": 0 for at in range(1, 6)}
    beat(site, 30, **others)
    beat(site, beats, h0=50, **others)
    beat(site, 55, **others)
    given(list(site.acted()) == ["drain h0"])
    beat(site, 60, h0=50, **others)
    assert list(site.acted()) == ["drain h0", "undrain h0"]
