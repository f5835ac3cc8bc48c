"""What 0.6.0 stored after its last confirmed entry, up to 30 s of events, is folded by today's gates."""

import numpy as np
import pytest
from msgspec.structs import replace

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.variants import UNLABELLED, Origin
from galewatch.evidence.premises import explaining_fact
from galewatch.gate import checkpoint
from galewatch.gate.gate import Gate
from galewatch.log.entries import Kind
from galewatch.policy.world import Need
from galewatch_compat import reopen
from tests.evidence.facts.test_scopes import DISK, MEMORY, UNSCOPED
from tests.gate.rig import Rig, policy_with
from tests.gate.upgrade.test_labels_after_an_upgrade import reopened, state_of


def send(rig, value, which, signal="hw_errors", *, is_old=False, times=4):
    """`which` is a scraped variant, or a plain event's labels."""
    is_plain = isinstance(which, dict)
    for _ in range(times):
        rig.wait(1)
        event = Event(rig.time, signal, host="h1", value=value, labels=(which or None) if is_plain else None)
        rows = rig.index().rows([event], None, () if is_plain else [which])
        if not is_plain:
            rows = replace(rows, kinships=None if is_old else np.array([7]))
        elif is_old:
            rows = replace(rows, variants=None, kinships=None)
        rig.append(Kind.EVENTS, pack_frame([rows]))


@pytest.fixture
def tail(monkeypatch):
    """A gate that is catching up with 0.6.0's log."""
    rig = Rig(policy_with() + b"\nscrape_interval_s: 1\n")
    monkeypatch.setattr(reopen, "_FORMAT_OF_0_6_0", checkpoint.FORMAT)
    reopened(rig)
    rig.gate.decides_after = 10**9
    return rig


def take_over(rig):
    rig.gate.decides_after = rig.gate.clock.index + 1
    rig.append(Kind.MARK, b"", 0)


def is_under_test(rig):
    return explaining_fact(Need("drain_host", "h1"), rig.gate.observations)[0] is not None


@pytest.mark.parametrize(("stored", "later"), [({"disk": "a"}, {"disk": "a"}), ({}, {})])
@pytest.mark.parametrize("was_known", [False, True])
def test_a_series_that_fired_there_recovers(rig, monkeypatch, stored, later, was_known):
    monkeypatch.setattr(reopen, "_FORMAT_OF_0_6_0", checkpoint.FORMAT)
    send(rig, 0, stored, is_old=True, times=4 * was_known)
    reopened(rig)
    rig.gate.decides_after = 10**9
    send(rig, 50, stored, is_old=True, times=3)
    take_over(rig)
    send(rig, 50, later, times=1)
    send(rig, 0, later)
    assert state_of(rig) == "clear"


@pytest.mark.parametrize(
    ("stored", "other", "is_old"),
    [
        ({"disk": "a"}, {"disk": "b"}, True),
        ({}, {"disk": "b"}, True),
        (UNSCOPED, DISK, True),
        (MEMORY, DISK, False),
    ],
)
def test_a_healthy_series_does_not_pay_for_one_that_fired_there(tail, stored, other, is_old):
    send(tail, 50, stored, is_old=is_old)
    send(tail, 0, other, is_old=isinstance(other, dict))
    take_over(tail)
    send(tail, 0, other)
    assert state_of(tail) == "firing"


def test_no_scope_pays_for_what_fired_there_with_none(tail):
    send(tail, 50, UNSCOPED, is_old=True)
    take_over(tail)
    send(tail, 50, DISK, times=1)
    send(tail, 0, DISK)
    assert state_of(tail) == "firing"


def test_a_scope_ends_the_fact_that_it_stated_there(tail):
    send(tail, 1, UNSCOPED, "burn_in", is_old=True, times=1)
    take_over(tail)
    assert is_under_test(tail)
    send(tail, 1, DISK, "burn_in", times=1)
    send(tail, 0, DISK, "burn_in")
    assert not is_under_test(tail)


def test_a_scope_ends_a_fact_of_0_5_0_that_it_repeated_there(rig, monkeypatch):
    monkeypatch.setattr(reopen, "_FORMAT_OF_0_6_0", checkpoint.FORMAT)
    send(rig, 1, UNLABELLED | Origin.SCRAPE, "burn_in", is_old=True)
    reopened(rig)
    rig.gate.decides_after = 10**9
    send(rig, 1, UNSCOPED, "burn_in", is_old=True)
    take_over(rig)
    send(rig, 1, DISK, "burn_in", times=1)
    send(rig, 0, DISK, "burn_in")
    assert not is_under_test(rig)


def test_no_other_scope_ends_a_fact_that_an_upgraded_gateway_stored_there(tail):
    send(tail, 1, MEMORY, "burn_in")
    take_over(tail)
    send(tail, 0, DISK, "burn_in")
    assert is_under_test(tail)


def test_what_0_7_0_stored_is_not_taken_for_unscoped(rig):
    send(rig, 1, UNSCOPED, "burn_in", is_old=True, times=1)
    reopened(rig)
    take_over(rig)
    send(rig, 1, DISK, "burn_in", times=1)
    send(rig, 0, DISK, "burn_in")
    assert is_under_test(rig)


def test_gates_agree_wherever_they_restart(tail):
    start, first = tail.gate.checkpoint(), len(tail.entries)
    for which, signal in ({"disk": "a"}, "hw_errors"), (UNSCOPED, "hw_errors"), (UNSCOPED, "burn_in"):
        send(tail, 50, which, signal, is_old=True, times=3)
    take_over(tail)
    send(tail, 50, {"disk": "b"}, is_old=True)
    send(tail, 50, DISK)
    for cut in range(first, len(tail.entries)):
        saved = start
        for entries in tail.entries[first:cut], tail.entries[cut:]:
            gate = Gate(saved)
            gate.decides_after = tail.gate.decides_after
            gate.apply(entries)
            saved = gate.checkpoint()
        assert saved == tail.gate.checkpoint()
