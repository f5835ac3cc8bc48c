"""Once its windows have filled, no part of a gate, a feeder or a worker grows with the log."""

import sys
from collections import Counter, defaultdict

import pytest

from benchmarks.beliefs.census import census
from galewatch import packed_dict
from galewatch.gate.decider import fences
from galewatch.gate.decider.target_state import ROLLBACKS_KEPT
from galewatch.gate.gate import Gate
from galewatch.gate.state import recent_answers
from galewatch.gate.work import WorkWanted
from galewatch.native import adjacency
from galewatch.policy import slots
from tests.gate.rig import WORKERS
from tests.memory.ageing import HOSTS, LASTING, Ageing

FILLING_DAYS, DAYS = 32, 24
"""The longest window is 30 days."""
SWING_DAYS = 8
"""Retired names gather until an epoch frees them, so a field's size is its greatest in so many days."""
BYTES_A_DAY_MAX = 100
"""For any one field: a name and its place in a table."""


@pytest.fixture(autouse=True)
def small_tables(monkeypatch):
    """These are bounded by a count, which so small a fleet would take years to reach."""
    monkeypatch.setattr(slots, "SPARE_MIN", {"host": 12, "tenant": 4, "service": 4, "instance": 72})
    monkeypatch.setattr(recent_answers, "ANSWERS_MAX", 20)
    monkeypatch.setattr(adjacency, "_SPARE_MIN", 16)
    monkeypatch.setattr(fences, "TARGETS_MAX", 20)
    monkeypatch.setattr(packed_dict, "RECENT_MAX", 1)


def steady_size(item):
    """A hash table counts by its items, since it may double at any time while they come and go."""
    return 40 * len(item) if isinstance(item, dict | set) else sys.getsizeof(item)


@pytest.mark.parametrize("seed", [1, 2])
def test_no_field_grows_though_no_name_is_ever_used_again(seed):
    fleet, sizes = Ageing(seed), []
    parts = {
        "gate": (fleet.gate, fleet.dispatcher),
        "feeder": fleet.zone.shares,
        "worker": fleet.workers["whole"],
        "slices": fleet.zone.workers,
    }
    for days in FILLING_DAYS, DAYS - SWING_DAYS:
        fleet.live(days)
        sizes.append(most := defaultdict(Counter))
        for _ in range(SWING_DAYS):
            fleet.live(1)
            for name, part in parts.items():
                most[name] |= census(part, steady_size)
    early, late = sizes
    grown = {
        (name, field): size
        for name in parts
        for field, size in (late[name] - early[name]).items()
        if size > DAYS * BYTES_A_DAY_MAX
    }
    assert not grown


def test_a_deploy_of_long_ago_takes_few_bytes_even_just_after_a_restart():
    fleet = Ageing(3)

    def sizes():
        gates = fleet.gate, Gate(fleet.gate.checkpoint())
        folds = *(gate.observations for gate in gates), fleet.workers["whole"].beliefs.observations
        return [census(observations.histories.by_series).total() for observations in folds]

    fleet.live(1)
    early = sizes()
    fleet.live(4)
    deploys = 4 * 3 * len(LASTING)
    assert len(fleet.gate.observations.notices("web")) == 16
    fleet.rest(60, 1)
    assert max(after - before for before, after in zip(early, sizes(), strict=True)) < 100 * deploys


def test_a_rollback_of_long_ago_takes_few_bytes_wherever_it_is_kept():
    fleet = Ageing(5)

    def sizes():
        gate, feeder, worker = fleet.gate, fleet.zone.shares._board, fleet.workers["whole"]._gate_updates
        copies = gate.decider.state.targets, gate.view.targets, feeder._standings, worker._standings
        return [census([*dict.values(copy)]).total() for copy in copies]

    for name in LASTING:
        fleet._deploy(name, "first", HOSTS[:3])
    fleet.rest(1, 10, 4000, 1, 10)
    early, more = sizes(), ROLLBACKS_KEPT - 1
    for number in range(more):
        for name in LASTING:
            fleet._deploy(name, f"version-{number}", HOSTS[:3])
        fleet.rest(1, 10, 4000, 1, 10)
    assert len(fleet.gate.view.targets["service:web"].rollbacks) == ROLLBACKS_KEPT
    gains = [after - before for before, after in zip(early, sizes(), strict=True)]
    assert all(0 < gain < 80 * more * len(LASTING) for gain in gains), gains


def test_an_executor_that_missed_forgotten_changes_gets_its_actions_afresh():
    fleet = Ageing(4)
    before = fleet.gate.clock.index
    fleet.request("drain_host", "h10")
    told = fleet.gate.clock.index
    fleet.rest(61)
    works = [fleet.dispatcher.work(WorkWanted(name, before, [])) for name in WORKERS]
    assert all(work.whole and [act.target for act in work.acts] == ["h10"] for work in works)
    assert not fleet.dispatcher.work(WorkWanted("n1", told, [])).whole
