"""What a gate keeps when patches come faster than any fixed count would allow for."""

from galewatch.gate import records
from galewatch.gate.view import feed, view
from galewatch.gate.view.feed import Feeds
from galewatch.policy.inventory import Host, Patch
from tests.gate.rig import WORKERS


def add_hosts(rig, count):
    """Returns the positions of the patches."""
    patches = (Patch([Host(f"new-{rig.head}", "r")]) for _ in range(count))
    return [rig.record(records.Change(records.pack_patch(patch))).position for patch in patches]


def test_answers_are_kept_for_some_seconds_however_many_there_are(rig, monkeypatch):
    monkeypatch.setattr(view, "ANSWERS_MAX", 5)
    positions = add_hosts(rig, 20)
    assert set(positions) <= set(rig.gate.view.answers)
    rig.wait(view.ANSWERS_KEPT_S + 1)
    assert [*positions, *add_hosts(rig, 1)][-5:] == list(rig.gate.view.answers)


def test_a_feeder_that_is_loading_the_world_keeps_its_feed_but_not_for_ever(rig, monkeypatch):
    monkeypatch.setattr(feed, "QUEUED_PIECES_MAX", 5)
    monkeypatch.setattr(feed, "EDITS_QUEUED_S", 2.0)
    feeds, apply = Feeds(rig.gate.view), rig.gate.apply
    monkeypatch.setattr(rig.gate, "apply", lambda *given: feeds.publish(output := apply(*given)) or output)
    opened = feeds.open(WORKERS[0], "s", remote=True)
    add_hosts(rig, 20)
    assert not opened.closed
    rig.wait(3)
    assert opened.closed and rig.gate.view.roster.in_session(WORKERS[0], "s")
