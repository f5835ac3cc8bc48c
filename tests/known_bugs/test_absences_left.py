"""Old samples that can still pass for new ones, and faults that get their action late or not at all."""

from tests.gate.deploys.test_replaced_in_turn import V1, V2, on_v2, paged, swap
from tests.gate.pods import Web
from tests.known_bugs.staging import with_control
from tests.runbooks.gateway import Gateway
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
