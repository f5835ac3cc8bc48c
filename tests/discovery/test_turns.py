"""Who follows: when members ask for a turn, and how the gate fences the turns before."""

from galewatch.discovery.api import Heard
from galewatch.discovery.turns import SILENT_S, FollowerTurns
from galewatch.gate.records import Change, Follow, Setting, pack_patch
from galewatch.policy.inventory import Host, Patch
from tests.gate.rig import WORKERS, Rig

SOURCE = "/fleet.json"


def standing_by(follower):
    members = {name: FollowerTurns(name, 0) for name in WORKERS}
    for turns in members.values():
        turns.see(Follow(follower, "s", SOURCE, None), 0)
    return members


def test_the_turn_goes_round_from_a_silent_follower():
    due_at = {
        name: next(tick / 10 for tick in range(200) if turns.is_due(WORKERS, tick / 10))
        for name, turns in standing_by("n3").items()
    }
    assert sorted(due_at, key=due_at.get) == ["n4", "n5", "n1", "n2", "n3"]
    assert due_at["n4"] == SILENT_S and len(set(due_at.values())) == 5


def test_hearsay_keeps_a_follower_in_place_but_cannot_keep_a_dead_one_alive():
    members = standing_by("n1")
    cut_off, witness = members["n2"], members["n3"]
    for now in range(60):
        witness.hear([Heard("s", 0, True)] * (now <= 50) + [Heard("older", 0, True)], now)
        cut_off.hear([witness.heard(now)], now)
        witness.hear([cut_off.heard(now)], now)
        assert cut_off.is_due(WORKERS, now) == (now >= 50 + SILENT_S)


def add_host(rig, name, session):
    error = rig.record(Change(pack_patch(Patch([Host(name, "r0")])), session=session)).error
    assert (name in rig.gate.world.targets["host"]) == (error is None)
    return error


def test_of_two_that_take_over_at_once_one_wins_and_only_its_changes_count():
    rig = Rig()
    rig.record(Setting("inventory", SOURCE))
    rig.record(Follow("n1", "old", SOURCE, None))
    assert add_host(rig, "a", "old") is None

    assert rig.record(Follow("n2", "new", SOURCE, "old")).error is None
    assert rig.record(Follow("n3", "rival", SOURCE, "old")).error == "stale"
    assert rig.record(Follow("n1", "old", SOURCE, None)).error == "stale"
    assert [add_host(rig, "b", session) for session in ("old", "rival", "new")] == ["stale", "stale", None]


def test_another_source_fences_the_follower_of_the_last():
    rig = Rig()
    rig.record(Setting("inventory", SOURCE))
    rig.record(Follow("n1", "s", SOURCE, None))
    rig.record(Setting("inventory", "/other.json"))

    assert add_host(rig, "a", "s") == "stale"
    assert rig.record(Follow("n2", "late", SOURCE, None)).error == "stale"
