"""A bulletin carries only changes, and its reader still holds exactly what each worker last said."""

import math
import random

import numpy as np
import pytest

from galewatch.native import marks
from galewatch.replica.causes import bulletins
from galewatch.replica.causes.bulletins import TROUBLE, BulletinBoard, Editions, hashed

GROUPS, SERVICES, WINDOW = ["a", "b", "c"], 60, 900.0


class Publisher:
    """A worker that reads one group, which has every third service."""

    def __init__(self, group, rng):
        self.group, self._rng, self.said = group, rng, {}
        self.restart()

    def restart(self):
        self.editions = Editions(hashed([self.group]))

    def issue(self, time):
        own = range(GROUPS.index(self.group), SERVICES, len(GROUPS))
        said = {topic: self._rng.sample(own, self._rng.randrange(3)) for topic in (TROUBLE, WINDOW)}
        self.said[time] = said
        self.editions.issue(time, {topic: marks.set_of(np.array(said[topic], int)) for topic in said})


@pytest.mark.parametrize("seed", range(20))
def test_readers_hold_the_newest_word_on_each_group_whatever_is_lost_late_or_restarted(seed, monkeypatch):
    monkeypatch.setattr(bulletins, "EDITIONS_KEPT", 4)
    rng, wholes, changes = random.Random(seed), 0, 0
    publishers = [Publisher(group, rng) for group in GROUPS * 2]
    boards = [BulletinBoard(SERVICES, SERVICES, hashed(GROUPS)) for _ in range(3)]
    newest, in_flight = [{} for _ in boards], []
    for time in range(400):
        publisher = rng.choice(publishers[:3] if rng.random() < 0.9 else publishers)
        if rng.random() < 0.05:
            publisher.restart()
        publisher.issue(time)
        readers = rng.sample(range(len(boards)), rng.randint(1, len(boards)))
        answer = publisher.editions.bulletins([boards[reader].holdings for reader in readers])
        for reader in readers:
            (bulletin,) = bulletins.choose(answer, boards[reader].holdings)
            in_flight.insert(rng.choice([0, 0, 0, 5]), (reader, publisher, bulletin))
        while len(in_flight) > 2:
            reader, publisher, bulletin = in_flight.pop(0)
            if rng.random() < 0.1:
                continue
            board, heard = boards[reader], newest[reader]
            is_usable = bulletin.base is None or bulletin.base in board.holdings
            if is_usable and bulletin.time >= heard.get(publisher.group, (-math.inf,))[0]:
                heard[publisher.group] = bulletin.time, publisher.said[bulletin.time]
                wholes, changes = wholes + (bulletin.base is None), changes + (bulletin.base is not None)
            board.take([bulletin])
            for topic in TROUBLE, WINDOW:
                expected = sorted(mark for _, said in heard.values() for mark in said[topic])
                assert np.flatnonzero(board.counts(topic)).tolist() == expected
            is_complete = len(heard) == len(GROUPS)
            assert board.complete_at == (min(at for at, _ in heard.values()) if is_complete else -math.inf)
    assert changes > wholes > 0


def test_a_bulletin_takes_room_only_for_what_has_changed():
    editions, board = Editions(hashed(["a"])), BulletinBoard(10_000, 10_000, hashed(["a"]))
    for time, count in enumerate([9_000, 9_001]):
        editions.issue(time, {WINDOW: marks.set_of(np.arange(count))})
        board.take(sent := editions.bulletins([board.holdings]))
    assert [(len(bulletin.changes[WINDOW]), bulletin.groups) for bulletin in sent] == [(4, b"")]
    assert board.counts(WINDOW).sum() == 9_001


def test_an_edition_goes_once_the_reader_has_all_its_groups_itself():
    editions, board = Editions(hashed(["a"])), BulletinBoard(5, 5, hashed(["a", "b"]))
    editions.issue(1, {WINDOW: marks.set_of(np.array([3]))})
    board.take(editions.bulletins([[]]))
    assert (board.counts(WINDOW)[3], board.complete_at) == (1, -math.inf)
    board.expect(hashed([]))
    assert (board.counts(WINDOW)[3], board.complete_at, board.holdings) == (0, math.inf, [])
