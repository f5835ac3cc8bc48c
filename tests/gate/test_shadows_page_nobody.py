"""A need that would only be a shadow pages nobody, whatever holds it back."""

import random

import pytest

from galewatch.gate import records
from tests.gate.deploys.test_causes import DB, Shop
from tests.gate.rig import Rig, refolded, small_inventory


def fleet():
    inventory = small_inventory()
    for host in inventory["hosts"]:
        host["protected"] = host["id"] == "h0"
    return inventory


def keys_paged(seed, mode):
    """Hosts fail and recover, and the replicas agree, split or object."""
    draw, rig, keys, faulty = random.Random(seed), Rig(inventory=fleet()), set(), set()
    for kind in rig.gate.decider.summary.policy.actions:
        rig.record(records.SetMode(kind, mode))
    votes = {f"h{number}": draw.choice(["yy", "yy", "yy", "y", "nnn"]) for number in range(12)}
    for _ in range(40):
        faulty ^= {draw.choice(sorted(votes))}
        for host in votes:
            (rig.fail if host in faulty else rig.heal)(host)
            rig.vote("drain_host" if host in faulty else "undrain_host", host, votes[host])
        for act in list(rig.gate.view.live.values()):
            rig.claim(act)
            rig.result(act, "done")
        rig.wait(20)
        keys.update(rig.pages)
    return {key for key in keys if not key.startswith(("blind", "lost", "away"))}


@pytest.mark.parametrize("seed", range(5))
def test_what_pages_for_a_live_kind_pages_nobody_for_a_shadow(seed):
    assert keys_paged(seed, "live")
    assert not keys_paged(seed, "shadow")


def test_a_page_follows_its_kinds_mode():
    rig = Rig(inventory=fleet())
    rig.fail("h0")
    for mode in "live", "shadow", "approve":
        assert not rig.record(records.SetMode("drain_host", mode)).error
        rig.wait(1)
        assert list(rig.pages) == ["protected drain_host"] * (mode != "shadow")


def test_an_outage_pages_only_while_it_holds_back_a_real_rollback():
    shop = Shop()
    shop.record(records.SetMode("rollback_deploy", "shadow"))
    shop.excuse("a0")
    shop.fail_for(40, "a0")
    assert not shop.pages
    for mode in "live", "shadow", "live":
        shop.record(records.SetMode("rollback_deploy", mode))
        shop.fail_for(20, "a0")
        shop.answer("a0", "nnn", DB)
        shop.fail_for(20, "a0")
        assert list(shop.pages) == ["outage dependency db"] * (mode == "live")
    assert refolded(shop.entries, lambda: 5) == shop.gate.checkpoint()


def test_telemetry_that_falls_silent_pages_though_every_kind_is_in_shadow():
    rig = Rig(inventory=fleet())
    for kind in rig.gate.decider.summary.policy.actions:
        rig.record(records.SetMode(kind, "shadow"))
    for number in range(1, 40):
        (rig.fail if number == 1 else rig.heal)(f"h{number}")
    for _ in range(20):
        rig.wait(15)
    assert {"blind hw_errors", "lost hw_errors"} & set(rig.pages)
