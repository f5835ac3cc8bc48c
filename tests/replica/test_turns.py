"""Who reasons, and when: the real gate and replicas in virtual time, with calls that take exactly 2 s."""

import itertools
from dataclasses import replace

import msgspec
import pytest

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.cluster.config import ZONES, ReasonerSettings
from galewatch.evidence.event import Event
from galewatch.evidence.premises import Standing
from galewatch.gate.api import CaseQuestion, FeedUpdate
from galewatch.gate.records import Hold
from galewatch.policy.inventory import Inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import Need
from galewatch.replica.voting.turns import BUSY_PATIENCE_S
from tests.cluster import small_inventory

DRAIN, UNDRAIN = Need("drain_host", "h5"), Need("undrain_host", "h5")
BAD, GOOD = 50, 0


class Host(Rehearsal):
    def __init__(self, period_s, down=(), errs=lambda number: False):
        inventory = msgspec.convert(small_inventory(), Inventory)
        super().__init__(parse_policy(default_policy_text()), inventory, 1.8e9, ReasonerSettings(2, 2, 0))
        self.period_s, self.asked, think = period_s, [], self._reasoner.think

        def recorded(question):
            self.asked.append(question)
            delay_s, conclusion = think(question)
            return delay_s, replace(conclusion, act=conclusion.act != errs(len(self.asked)))

        self._reasoner.think = recorded
        for zone in down:
            del self._replicas[f"n{zone + 1}"]
        self.reports(GOOD)

    def wait(self, seconds):
        """In small steps, each of which the log hears of, as it does of an idle leader's ticks."""
        for _ in range(round(seconds * 10)):
            self.time += 0.1
            self._step()

    def reports(self, *values):
        for value in values:
            self.wait(self.period_s)
            self.send([Event(self.time, "hw_errors", host="h5", value=value)])
        self.wait(0.1)

    def burn_in(self, value):
        self.send([Event(self.time, "burn_in", host="h5", value=value)])

    def calls(self, need=DRAIN):
        """The owner's, and the second group's."""
        seconds = [bool(question.seat.second) for question in self.asked if question.need == need]
        return seconds.count(False), seconds.count(True)

    def took_s(self, need=DRAIN):
        (act,) = [d for d in self.decisions if d.action and d.kind == need.kind]
        return act.time - act.opened


def test_a_healthy_host_costs_no_call():
    host = Host(period_s=0.2)
    host.reports(*[GOOD] * 20)
    assert host.asked == []


def test_a_symptom_that_gives_warning_needs_only_the_first_line():
    host = Host(period_s=4)
    host.reports(BAD, BAD, BAD)
    assert host.took_s() == 0
    assert host.calls() == (3, 0)


def test_a_sudden_symptom_calls_on_the_second_group_only_just_before_it_fires():
    host = Host(period_s=0.4)
    host.reports(BAD)
    assert host.calls() == (5, 0)
    host.reports(BAD)
    assert host.calls() == (5, 2)
    host.reports(BAD)
    assert host.calls() == (5, 5)


def test_a_second_group_waits_where_the_same_worker_has_said_yes_until_time_is_short():
    host = Host(period_s=1)
    think = host._reasoner.think
    host._reasoner.think = lambda question: (20 if host.asked else 0.1, think(question)[1])
    host.reports(BAD, BAD, BAD)
    host.wait(1)
    assert host.calls() == (5, 4)
    host.wait(1.3)
    assert host.calls() == (5, 5)


@pytest.mark.parametrize("catches_up", [False, True])
@pytest.mark.parametrize(("lag_s", "owners"), [(0.7, 5), (1.5, 3)])
def test_a_busy_workers_extra_calls_wait_until_it_catches_up_or_time_is_short(catches_up, lag_s, owners):
    host = Host(period_s=0.2)
    think = host._reasoner.think
    host._reasoner.think = lambda question: (20, think(question)[1])
    for _, stances in host._replicas.values():
        stances.take_lag(lag_s)
    host.reports(BAD, BAD, BAD)
    host.wait(1)
    assert host.calls() == (owners, 0)
    assert sum(DRAIN in stances._prospects for _, stances in host._replicas.values()) == owners
    for _, stances in host._replicas.values():
        stances.take_lag(0 if catches_up else lag_s)
    host.wait(0.1 if catches_up else 1.3)
    assert host.calls() == (5, 5)


@pytest.mark.parametrize("catches_up", [False, True])
def test_a_lagging_workers_reserves_wait_until_it_catches_up_or_time_is_short(catches_up):
    host = Host(period_s=0.2)
    think = host._reasoner.think
    host._reasoner.think = lambda question: (20, think(question)[1])
    for _, stances in host._replicas.values():
        stances.take_lag(3)
    host.reports(BAD, BAD, BAD)
    host.wait(2)
    assert host.calls() == (3, 0)
    for _, stances in host._replicas.values():
        stances.take_lag(0 if catches_up else 3)
    host.wait(0.1 if catches_up else 3.3)
    assert host.calls() == (5, 5)


def test_a_reserve_whose_group_has_moved_away_lets_its_turn_pass():
    host = Host(period_s=0.2)
    think = host._reasoner.think
    host._reasoner.think = lambda question: (20, think(question)[1])
    host.reports(BAD, BAD, BAD)
    for _, stances in host._replicas.values():
        held = {"host:h5": Standing(free_at=host.time + 20, settled_at=1)}
        stances.absorb(FeedUpdate(stances.index, stances.prefix, host.time, [], held, [CaseQuestion(DRAIN)]))
        stances.absorb(FeedUpdate(stances.index, stances.prefix, host.time, [], {}, [], groups=[]))
        stances.absorb(FeedUpdate(stances.index, stances.prefix, host.time + 4.5, [], {}, []))
        assert not any(stances.calls.values())


def test_the_reserves_join_a_split_before_the_slot_opens():
    host = Host(period_s=6, errs=lambda number: number <= 2)
    host.reports(BAD, BAD, BAD)
    assert host.took_s() == 0
    assert host.calls() == (5, 0)


def test_an_undo_takes_two_calls_late_in_its_hold_down():
    host = Host(period_s=1)
    host.reports(BAD, BAD, BAD, *[GOOD] * 12)
    assert host.calls(UNDRAIN) == (0, 0)
    host.reports(*[GOOD] * 25)
    assert host.took_s(UNDRAIN) < 0.2
    assert host.calls(UNDRAIN) == (2, 0)


def test_an_undo_costs_no_call_while_the_host_still_fails():
    host = Host(period_s=1)
    host.reports(*[BAD] * 60)
    assert host.calls(UNDRAIN) == (0, 0)


def test_an_undo_is_ready_in_time_though_the_log_is_idle():
    host = Host(period_s=1)
    host.reports(BAD, BAD, BAD, GOOD, GOOD, GOOD)
    host.run_until(host.time + 40)
    assert host.took_s(UNDRAIN) < 0.2


def test_a_declared_look_alike_costs_no_call_until_it_ends():
    host = Host(period_s=0.2)
    host.burn_in(1)
    host.reports(*[BAD] * 30)
    assert ([decision.outcome for decision in host.decisions], host.asked) == (["no_action"], [])
    host.burn_in(0)
    host.wait(2.4)
    assert host.took_s() < 2.3


def test_a_need_that_stays_blocked_is_reasoned_about_once_and_again_when_it_is_freed():
    host = Host(period_s=4)
    host.order(Hold("host", "h5", True))
    host.reports(*[BAD] * 50)
    assert host.calls() == (3, 0)
    host.order(Hold("host", "h5", False))
    host.wait(2.4)
    assert host.took_s() < 2.3


def test_votes_are_renewed_ahead_of_a_slow_series():
    host = Host(period_s=100)
    host.reports(BAD, BAD, BAD)
    assert host.took_s() == 0


@pytest.mark.parametrize("down", list(itertools.combinations(range(ZONES), 2)))
def test_any_three_zones_see_a_look_alike_through_to_its_undo(down):
    host = Host(period_s=3, down=down)
    host.burn_in(1)
    host.reports(*[BAD] * 6)
    host.burn_in(0)
    host.reports(BAD, *[GOOD] * 12)
    assert [d.kind for d in host.decisions if d.action] == [DRAIN.kind, UNDRAIN.kind]
    assert max(decision.time - decision.opened for decision in host.decisions) < 5


@pytest.mark.parametrize("down", [(), *itertools.combinations(range(ZONES), 2)])
@pytest.mark.parametrize("relents", [False, True])
def test_any_three_zones_finish_a_review(down, relents):
    host = Host(period_s=3, down=down, errs=lambda _: not (relents and host.decisions))
    host.reports(*[BAD] * 30)
    assert [decision.outcome for decision in host.decisions] == [
        "no_action",
        "act" if relents else "no_action",
    ]


@pytest.mark.parametrize("down", list(itertools.combinations(range(5), 2)))
def test_overloaded_workers_decide_with_any_two_zones_down(down):
    host = Host(period_s=0.2, down=down)
    for _, stances in host._replicas.values():
        stances.take_lag(1.5)
    host.reports(BAD, BAD, BAD)
    host.wait(5)
    assert host.took_s() <= BUSY_PATIENCE_S + 2.3


def test_a_worker_that_is_catching_up_calls_for_nothing_that_has_passed():
    host = Host(period_s=1)
    feed, stances = host._replicas.pop("n1")
    stances.is_catching_up = True
    for value in BAD, BAD, GOOD, GOOD:
        host.reports(value)
        stances.absorb(feed.take())
        assert not stances.calls
    stances.report("n1", "s", 1)
    assert not stances.calls


def test_its_next_report_withdraws_what_the_evidence_has_undone_meanwhile():
    host = Host(period_s=3)
    host.reports(BAD, BAD)
    name = next(name for name, (_, stances) in host._replicas.items() if stances._stances)
    feed, stances = host._replicas.pop(name)
    stances.is_catching_up = True
    host.reports(GOOD)
    stances.absorb(feed.take())
    assert [withdrawal.need for withdrawal in stances.report(name, "s", 1).withdrawals] == [DRAIN]
