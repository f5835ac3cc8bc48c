"""Failing rollbacks leave their lines faster than their ration, while few slots are open and nobody lags."""

import random

import pytest

from galewatch.gate import records
from galewatch.gate.dealer import extra_turns
from galewatch.gate.gate import Gate
from galewatch.log.entries import Kind
from tests.gate.rig import WORKERS, refolded
from tests.gate.test_storms import BURST, PARAMS, PER_S, SERVICES, Fleet, small_allowances  # noqa: F401
from tests.gate.upgrade.test_reopening import reopened

TURNS, WINDOW, BUDGET = 8, 60, SERVICES // 10
SURVEYED_WITHIN_S = 5


@pytest.fixture(autouse=True)
def few_turns(monkeypatch):
    monkeypatch.setattr(extra_turns, "TURNS_MAX", TURNS)
    monkeypatch.setattr(extra_turns, "OPEN_SLOTS_MAX", WINDOW)


class UncheckedFleet(Fleet):
    """It takes no checkpoint at each entry, which would be most of the work."""

    def append(self, kind, payload=b"", count=1):
        self.take(self.gate.apply([self.entry(kind, payload, count)]))
        if self.gate.has_waiting:
            self.append(Kind.TICK)


def failing_fleet(is_stopped=False):
    fleet = UncheckedFleet(beside="s1")
    if is_stopped:
        fleet.record(records.Stop(True))
    fleet.append(*fleet.notices())
    fleet.scrape(0.5)
    return fleet


def run(fleet, seconds, lagging=()):
    """Every worker reports four times a second. The lagging ones name a prefix from a second before."""
    heads = [fleet.head] * 4
    for _ in range(4 * seconds):
        heads.append(fleet.head)
        fleet.wait(0.25)
        for worker in WORKERS:
            fleet.report(worker, prefix=heads[-5] if worker in lagging else None)


def decided(fleet):
    return {decision.subject for decision in fleet.decisions if decision.kind == "rollback_deploy"}


def test_the_needs_behind_a_full_budget_are_soon_told_so():
    fleet = failing_fleet()
    run(fleet, 1)
    for need in sorted(fleet.open)[:BUDGET]:
        assert fleet.vote(*need, params=PARAMS) == ["act"]
    run(fleet, SURVEYED_WITHIN_S + 4)
    assert decided(fleet) | {need.target for need in fleet.open} == set(fleet.services)
    assert len(fleet.open) <= BURST

    assert refolded(fleet.entries, lambda: 31) == fleet.gate.checkpoint()
    for shards in 2, 5:
        divided = Gate(shards=shards, deciders=2, shuffle=random.Random(shards))
        divided.apply(fleet.entries)
        assert divided.checkpoint() == fleet.gate.checkpoint()


@pytest.mark.parametrize("seed", range(4))
def test_extra_turns_fill_the_window_and_never_open_a_slot_past_it(seed):
    fleet, rng, most_open = failing_fleet(), random.Random(seed), 0
    for _ in range(45):
        was_open = len(fleet.open)
        fleet.wait(rng.uniform(0.1, 0.25))
        for worker in rng.sample(WORKERS, 4):
            fleet.report(worker)
        assert len(fleet.open) <= max(WINDOW, was_open) + 2  # The ration gives two turns at most meanwhile.
        most_open = max(most_open, len(fleet.open))
    assert most_open >= WINDOW


@pytest.mark.parametrize(("lagging", "has_extra_turns"), [(WORKERS[:2], True), (WORKERS[:3], False)])
def test_there_are_none_while_most_workers_lag(lagging, has_extra_turns):
    fleet = failing_fleet(is_stopped=True)
    run(fleet, seconds := SURVEYED_WITHIN_S + 4, lagging)
    if has_extra_turns:
        assert len(decided(fleet)) == SERVICES
    else:
        assert len(decided(fleet)) <= BURST + PER_S * (seconds + 1)


def test_a_reopening_takes_the_verdicts_that_extra_turns_hurried():
    def judged(gate):
        return {name for name in fleet.services if gate.shard.observations.notices(name)[-1].before}

    fleet = failing_fleet(is_stopped=True)
    run(fleet, SURVEYED_WITHIN_S + 4)
    assert judged(reopened(fleet.entries)[0]) == judged(fleet.gate) == set(fleet.services)
