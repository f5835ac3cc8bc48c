"""Which losses are held back."""

import pytest

from galewatch.discovery.guard import REMEMBERED_S, Guard
from galewatch.discovery.source import NOTHING, Found
from galewatch.policy.inventory import Host, Inventory, Service, Tenant


def fleet(numbers, version="v1"):
    """One service on each host."""
    services = [Service(f"s{n}", "g", "t", (f"h{n}",), version) for n in numbers]
    return Inventory([Host(f"h{n}", "r") for n in numbers], [Tenant("t")], services)


@pytest.mark.parametrize(
    ("had", "listed", "is_held"),
    [
        (100, range(75), False),
        (100, range(74), True),
        (100, range(100, 200), True),
        (4, range(2), False),
        (1, range(0), True),
        (0, range(9), False),
    ],
)
def test_a_list_may_lack_a_quarter_or_two_but_never_all(had, listed, is_held):
    guard, old, new = Guard(), fleet(range(had)), fleet(listed)
    admitted = guard.admit(Found(new), old, 0)

    assert bool(guard.held) == is_held
    assert set(admitted.hosts) == set(new.hosts + old.hosts * is_held)


def test_additions_and_versions_pass_while_a_loss_is_held_and_it_ends_when_they_return():
    guard = Guard()
    logged = guard.admit(Found(fleet([0, 50], "v2")), fleet(range(10)), 0)
    assert {s.id: s.version for s in logged.services} == {f"s{n}": "v1" for n in range(10)} | {
        "s0": "v2",
        "s50": "v2",
    }

    assert guard.admit(Found(NOTHING, is_listing=False), logged, 1).services == logged.services
    assert guard.admit(Found(fleet(range(10))), logged, 2) == fleet(range(10))
    assert guard.held is None


@pytest.mark.parametrize(("every_s", "left"), [(5, 80), (REMEMBERED_S + 1, 50)])
def test_a_loss_cannot_pass_in_quick_small_steps(every_s, left):
    guard, logged = Guard(), fleet(range(100))
    for step, size in enumerate(range(90, 40, -10)):
        logged = guard.admit(Found(fleet(range(size))), logged, step * every_s)
    assert len(logged.hosts) == left


def test_instances_may_all_move_at_once():
    old, guard = fleet(range(20)), Guard()
    moved = [Service(s.id, "g", "t", (f"h{(n + 1) % 20}",), "v1") for n, s in enumerate(old.services)]
    assert guard.admit(Found(Inventory(old.hosts, old.tenants, moved)), old, 0).services == moved
