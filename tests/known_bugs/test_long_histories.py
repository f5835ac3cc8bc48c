"""Bugs 227 and 2132: the log grows for ever, while a member's memory and links do not.

Each expected failure is followed by a test that shows why it has no full fix.
"""

from galewatch.log.entries import BatchStored
from galewatch.log.ledger import dormant
from galewatch.log.messages import Piece
from tests.known_bugs.staging import given, with_control
from tests.log.stage import Stage
from tests.log.test_history import wipe
from tests.log.test_producers import verdict

LINK_BYTES_PER_S = 2000


def after_first_batches(monkeypatch, producers):
    """Of a log that has room for two active producers and two dormant ones."""
    monkeypatch.setattr(dormant, "BUCKETS", 1)
    monkeypatch.setattr(dormant, "PRODUCERS_IN_BUCKET_MAX", 2)
    stage = Stage.running(1, producers_max=2)
    for name in producers:
        given(isinstance(verdict(stage, 1, name), BatchStored))
    return stage


@with_control("later", "abc", "abcd", "227: the table of producers is bounded")
def test_227_a_producers_first_batch_is_stored_once(monkeypatch, later):
    assert not isinstance(verdict(after_first_batches(monkeypatch, "p" + later), 1, "p"), BatchStored)


def test_227_a_ledger_that_must_refuse_a_first_batch_equals_one_that_must_store_it(monkeypatch):
    repeat, new = (after_first_batches(monkeypatch, first + "abcd").members["a"] for first in "pq")
    assert repeat.store.ledger.snapshot() == new.store.ledger.snapshot()


def a_minute_after_a_wipe(entries):
    """The member gets one piece of old history a second."""
    stage = Stage.running(3, segment_entries=10, piece_bytes=LINK_BYTES_PER_S)
    for _ in range(entries):
        stage.write(bytes(1000))
    stage.converge()
    wipe(stage, name := stage.cast[-1])
    stage.hold = lambda _, message: isinstance(message, Piece)
    for _ in range(60):
        stage.run(1)
        if stage.held:
            stage.members[name].receive(stage.held.pop(0)[1])
    return stage.members[name]


@with_control("entries", 40, 200, "2111, 2132: a member is ready only once it has copied every segment")
def test_2132_a_wiped_member_is_ready_within_a_minute(entries):
    assert a_minute_after_a_wipe(entries).status().waiting_for is None


def test_2132_by_then_it_votes_but_another_wipe_would_leave_old_entries_on_one_disk():
    status = a_minute_after_a_wipe(200).status()
    assert status.ready and status.fewest_copies == 2
