"""A wiped member copies the log as fast as its links allow, whichever peers are slow, far away or dead.

Time is virtual, and pieces are few bytes. Links are measured in pieces a second.
"""

import random

import pytest

from galewatch.log.messages import Piece
from galewatch.log.raft import fetcher
from galewatch.log.settings import LogSettings
from tests.log.stage import Stage
from tests.log.test_history import wipe

PIECE_BYTES = 1400
PIECES = 160
"""About so many make the log, at eight to a segment as with the default sizes."""


@pytest.fixture
def stage(monkeypatch):
    scale = PIECE_BYTES / LogSettings().piece_bytes
    monkeypatch.setattr(fetcher, "SLOWEST_BYTES_PER_S", fetcher.SLOWEST_BYTES_PER_S * scale)
    stage = Stage.running(segment_entries=10, piece_bytes=PIECE_BYTES)
    for _ in range(200):
        stage.write(bytes(1000))
    stage.converge()
    return stage


def rejoin(stage, rates, own_rate=1000.0, is_lost=lambda: False):
    """Wipes the last of the cast. `rates` are its peers' links, and all share its own.

    Returns how long it took, and who sent each piece.
    """
    *peers, name = stage.cast
    before = {file: stage.disks[name].files[file].data for file in stage.disks[name].ending(".segment")}
    rates, progress = dict(zip(peers, rates, strict=True)), dict.fromkeys(peers, 0.0)
    wipe(stage, name)
    stage.hold = lambda _, message: isinstance(message, Piece)
    began, senders = stage.now, []
    while stage.members[name].waiting_for():
        assert stage.now - began < 1000
        stage.run(step_s := stage.settings.beat_s)
        heads = {piece.sender: piece for _, piece in reversed(stage.held)}
        for peer, piece in heads.items():
            progress[peer] += step_s * min(rates[peer], own_rate / len(heads))
            if progress[peer] >= 1:
                progress[peer] -= 1
                stage.held.remove((name, piece))
                senders.append(peer)
                if not is_lost():
                    stage.members[name].receive(piece)
    assert all(stage.disks[name].files[file].synced == data for file, data in before.items())
    print(f"{stage.now - began:.1f} s for {len(senders)} pieces")
    return stage.now - began, senders


def test_every_followers_link_is_used_and_the_leaders_is_spared(stage):
    took_s, senders = rejoin(stage, [1.5] * 4)
    assert took_s < 1.2 * PIECES / 4.5
    assert len(senders) <= PIECES and stage.leader not in senders


@pytest.mark.parametrize("rate", [0, 0.1, 0.55])
@pytest.mark.parametrize("slow", range(4))
def test_one_slow_or_silent_peer_does_not_set_the_pace(stage, slow, rate):
    took_s, _ = rejoin(stage, [rate if at == slow else 10 for at in range(4)])
    assert took_s < PIECES / 10


@pytest.mark.parametrize("own_rate", [0.3, 1.5])
def test_a_narrow_link_of_its_own_carries_few_pieces_twice(stage, own_rate):
    took_s, _ = rejoin(stage, [10] * 4, own_rate)
    assert took_s < 1.15 * PIECES / own_rate


@pytest.mark.parametrize("seed", range(10))
def test_on_any_links_it_keeps_up_with_the_best_followers_although_pieces_are_lost(stage, seed):
    rng = random.Random(seed)
    rates = [rng.choice([0, 0.2, 0.6, 2, 4]) for _ in range(4)]
    rates[rng.randrange(1, 4)] = 4
    took_s, _ = rejoin(stage, rates, is_lost=lambda: rng.random() < 0.01)
    assert took_s < 1.5 * PIECES / 4
