"""Waits that are shorter than they were, and still too long. Each varies the test of its fix."""

from galewatch.gate import records
from galewatch.gate.state.clock import LAG_S_MAX
from tests.evidence.rationing import limit
from tests.gate.actions.test_budgets import HOSTS, stopped_with
from tests.gate.deploys import test_failing_scrapes
from tests.gateway.intake.model import END_S, SETTLED_S, Cluster
from tests.gateway.intake.test_admission import Slowed
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("bug 477: only so many needs are asked about while an older one holds the room")
def test_477_any_number_of_older_needs_that_get_no_votes_delay_another_by_one_slot_at_most(monkeypatch):
    monkeypatch.setattr("galewatch.gate.commons.commons.CALLED_MAX", 2)
    rig = stopped_with([*HOSTS[:8], "h39"])
    rig.record(records.Stop(False))
    for _ in range(15):
        rig.wait(1)
        rig.vote("drain_host", "h39")
    assert [act.target for act in rig.live.values()] == ["h39"]


@still_open("bug 462: services that may have been rolled back share one ration of readings")
def test_462_a_redeploy_does_not_wait_behind_other_redeploys(monkeypatch):
    limit(monkeypatch, "redeploys", 1, per_s=1 / 250)
    test_failing_scrapes.test_a_redeploy_does_not_wait_behind_the_repeats_of_an_outage(False, monkeypatch)


@still_open("bug 436: each gateway always takes 1,000 events a second")
def test_436_votes_stay_fresh_on_gates_that_fold_next_to_nothing():
    assert Cluster(1500).run([(120, 10, END_S)] * 5).worst_lag(SETTLED_S) < LAG_S_MAX


@still_open("bug 1061: a request of any size gets in once little is unfolded")
def test_1061_votes_stay_fresh_though_senders_put_their_backlogs_into_large_batches():
    assert Cluster(20_000).run([(20_000, 1, END_S)] * 5).worst_lag(SETTLED_S) < LAG_S_MAX


@still_open("bug 436: at first, gates that have become slow look like gates in a burst that will pass")
def test_436_gates_that_become_too_slow_for_the_usual_load_are_never_far_behind():
    assert Slowed(600_000).run([(1200, 10, 100)] * 5).worst_lag() < 2 * LAG_S_MAX
