"""Which losses are held back."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.discovery.follower import SourceFollower
from galewatch.discovery.guard import MISSING_S, REMEMBERED_S, REMEMBERED_STEP_S, LossGuard
from galewatch.discovery.table import InventoryTable
from galewatch.errors import InvalidInput
from galewatch.gate import api
from galewatch.gate.records import Hold
from galewatch.policy.inventory import Host, Instance, Inventory, Service, Tenant, parse_inventory
from tests.gate.rig import Rig


def fleet(numbers, version="v1"):
    """One service on each host."""
    services = [Service(f"s{n}", "g", "t", (f"h{n}",), version) for n in numbers]
    return InventoryTable(Inventory([Host(f"h{n}", "r") for n in numbers], [Tenant("t")], services))


def admit(guard, found, logged, now=0, acted_on=()):
    admitted = guard.admit(found, logged, acted_on, now)
    parse_inventory(msgspec.json.encode(admitted.inventory()))
    return admitted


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
    guard, old, new = LossGuard(), fleet(range(had)), fleet(listed)
    admitted = admit(guard, new, old)

    assert bool(guard.held) == is_held
    kept = {name: Host(name, "r", unlisted=True) for name in old.hosts if is_held}
    assert admitted.hosts == kept | new.hosts


def test_additions_and_versions_pass_while_a_loss_is_held_and_it_ends_when_they_return():
    guard = LossGuard()
    logged = admit(guard, fleet([0, 50], "v2"), fleet(range(10)))
    versions = {name: service.version for name, service in logged.services.items()}
    assert versions == {f"s{n}": "v1" for n in range(10)} | {"s0": "v2", "s50": "v2"}

    kept = {
        name: replace(service, unlisted=True, unconfirmed=True) for name, service in logged.services.items()
    }
    assert admit(guard, InventoryTable(), logged, 1).services == kept
    assert admit(guard, fleet(range(10)), logged, 2).services == fleet(range(10)).services
    assert guard.held is None


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize(("every_s", "left"), [(5, 80), (REMEMBERED_S + REMEMBERED_STEP_S, 50)])
def test_a_loss_cannot_pass_in_quick_small_steps(every_s, left, fails_over):
    guard, logged = LossGuard(), fleet(range(100))
    for step, size in enumerate(range(90, 40, -10)):
        logged = admit(guard, fleet(range(size)), logged, step * every_s)
        guard = LossGuard(guard.notes) if fails_over else guard
    assert len(logged.hosts) == left


def test_instances_may_all_move_at_once():
    old, moved = fleet(range(20)), fleet(range(20))
    moved.services = {f"s{n}": Service(f"s{n}", "g", "t", (f"h{(n + 1) % 20}",), "v1") for n in range(20)}
    assert admit(LossGuard(), moved, old).services == moved.services


@pytest.mark.parametrize(("listed", "ready"), [("g", "g"), ("", "abcdef")])
def test_instances_that_are_held_back_never_stand_in_for_one_that_is_listed(listed, ready):
    def running(pods):
        service = Service("web", "g", "t", version="v1", instances=tuple(Instance(pod, "h") for pod in pods))
        return InventoryTable(Inventory([Host("h", "r")], [Tenant("t")], [service]))

    guard = LossGuard()
    instances = admit(guard, running(listed), running("abcdef")).instances["web"].values()
    assert (len(instances), "".join(one.id for one in instances if one.ready)) == (6, ready)
    assert guard.held == f"{6 - len(listed)} of 6 instances"


def test_hosts_that_are_held_back_for_a_service_are_marked_as_gone():
    old, new = fleet(range(6)), fleet(range(6))
    old.services["s0"] = Service("s0", "g", "t", tuple(old.hosts), "v1")
    assert admit(LossGuard(), new, old).services["s0"].gone == ("h1", "h2", "h3", "h4", "h5")


def test_a_subject_with_an_action_in_force_leaves_only_after_an_unbroken_minute():
    guard, logged, kept = LossGuard(), fleet(range(20)), []
    for now, lacks in (0, True), (50, False), (55, True), (54 + MISSING_S, True), (55 + MISSING_S, True):
        logged = admit(guard, fleet(range(2 * lacks, 20)), logged, now, {("host", "h0")})
        kept.append(("h0" in logged.hosts, "h1" in logged.hosts))
    assert kept == [(True, False), (True, True), (True, False), (True, False), (False, False)]


def test_a_host_that_is_kept_gives_up_an_address_that_another_has_taken():
    old, new = fleet(range(20)), fleet(range(1, 20))
    old.hosts["h0"], new.hosts["h1"] = Host("h0", "r", ("10.0.0.1",)), Host("h1", "r", ("10.0.0.1",))
    assert admit(LossGuard(), new, old, acted_on={("host", "h0")}).hosts["h0"].aliases == ()


def held(guard, listed):
    admit(guard, fleet(listed), fleet(range(40)))
    return guard.loss_name


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("meanwhile", ["nothing", "it returns", "it is accepted"])
@pytest.mark.parametrize("then", [range(5), range(12, 40), range(29)], ids=["more", "others", "fewer"])
def test_an_acceptance_is_refused_unless_it_can_mean_only_the_present_loss(then, meanwhile, fails_over):
    guard = LossGuard()
    paged = held(guard, range(28))
    assert guard.check_acceptance(paged) == guard.check_acceptance(None) == guard.held
    if meanwhile == "it returns":
        held(guard, range(40))
    if meanwhile == "it is accepted":
        guard.forget()
    guard = LossGuard(guard.notes) if fails_over else guard
    present = held(guard, then)

    for name in paged, None:
        with pytest.raises(InvalidInput, match=f"now lacks {40 - len(then)} of 40 hosts.*accept {present}"):
            guard.check_acceptance(name)
    assert guard.check_acceptance(present) == guard.held


def test_an_acceptance_needs_a_name_if_0_7_0_may_have_paged_another_loss():
    held(earlier := LossGuard(), range(28))
    sizes, unlisted_since, *_ = msgspec.msgpack.decode(earlier.notes)
    for notes in [sizes, unlisted_since], sizes:  # As 0.7.0 and 0.6.0 wrote them.
        present = held(guard := LossGuard(msgspec.msgpack.encode(notes)), range(5))
        with pytest.raises(InvalidInput, match="nothing was removed"):
            guard.check_acceptance(None)
        assert guard.check_acceptance(present) == guard.held


def test_a_loss_keeps_its_name_while_others_join_and_at_another_follower():
    assert held(LossGuard(), range(28)) == held(LossGuard(), [*range(28), 77])


def test_a_loss_of_more_instances_has_another_name():
    def name(hosts):
        guard, old, new = LossGuard(), fleet(range(9)), fleet(range(9))
        old.services["s0"] = Service("s0", "g", "t", tuple(old.hosts), "v1")
        new.services["s0"] = Service("s0", "g", "t", hosts, "v1")
        admit(guard, new, old)
        return guard.loss_name

    assert name(("h0", "h1")) == name(("h0", "h2")) != name(("h0",))


def test_the_notes_of_0_7_0_are_read():
    assert LossGuard(msgspec.msgpack.encode([{1: [4, 3, 2, 1]}, {}])).peak == (4, 3, 2, 1)


def test_a_missing_subject_counts_as_held_under_a_selector_or_an_action():
    rig = Rig()
    rig.fail("h2")
    rig.do("drain_host", "h2")
    for of, matcher in ("host", "rack=r1"), ("service", "tenant=t1"), ("tenant", "id=t1"):
        rig.record(Hold(of, "", True, select=(matcher,)))

    async def ask_any(method, request):
        if method is api.ACTED_ON:
            return list(filter(rig.gate.view.effects.is_acted_on, request.keys))
        return rig.gate.memory

    gates = AsyncMock(ask_any=ask_any)
    logged = SimpleNamespace(
        fleet=InventoryTable(rig.gate.world.topology.inventory()), policy=rig.gate.world.policy
    )
    held = [("host", "h2"), ("host", "h10"), ("service", "s1"), ("tenant", "t1")]
    missing = [*held, ("host", "h1"), ("service", "s0"), ("tenant", "t0")]
    assert asyncio.run(
        SourceFollower("session", b"", AsyncMock(), gates, None)._acted_on(logged, missing)
    ) == set(held)
