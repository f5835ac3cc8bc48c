"""A sealed segment that is damaged on every member, in different places."""

import pytest

from galewatch.log.messages import Piece
from galewatch.log.storage.survey import DAMAGED
from tests.log.stage import Stage


def damaged_everywhere(place, payload=bytes(300), **settings):
    """`place` gives each member's offset, from its number and the file's size."""
    stage = Stage.running(segment_entries=10, **settings)
    for _ in range(45):
        stage.write(payload)
    log = stage.converge()
    name = stage.disks["a"].ending(".segment")[1]
    for number, disk in enumerate(stage.disks.values()):
        disk.flip(name, place(number, disk.size(name)))
    sealed = stage.members["a"].store.sealed_segments.segments[1]
    stage.members["a"].found_damage(sealed, "a client read it")
    return stage, log, sealed


def spread(number, size):
    return size * (number + 1) // 6


def is_held(stage, sealed):
    """By each member, as the same bytes."""
    copies = {bytes(stage.disks[name].files[sealed.name].data) for name in stage.members}
    return len(copies) == 1 and all(
        sealed in one.store.sealed_segments.segments for one in stage.members.values()
    )


def is_damaged_piece(message):
    return isinstance(message, Piece) and (message.name or "").endswith(DAMAGED)


@pytest.mark.parametrize("piece_bytes", [500, 1 << 20])
@pytest.mark.parametrize("is_one_down", [False, True])
def test_it_is_mended_from_the_records_that_are_whole(piece_bytes, is_one_down):
    stage, log, sealed = damaged_everywhere(spread, piece_bytes=piece_bytes)
    if is_one_down:
        stage.kill("e")
    stage.until(lambda: is_held(stage, sealed), 60)
    assert stage.converge()[: len(log)] == log
    assert not any(member.status().troubles for member in stage.members.values())


def test_a_record_that_is_whole_nowhere_is_mended_from_its_sectors():
    stage, log, sealed = damaged_everywhere(lambda number, _: 2000 + 1024 * number, bytes(10_000))
    stage.until(lambda: is_held(stage, sealed), 60)
    assert stage.converge()[: len(log)] == log


def test_pieces_may_be_lost():
    stage, log, sealed = damaged_everywhere(spread, piece_bytes=2000)
    seen = set()

    def loses_the_first(to, message):
        if is_damaged_piece(message) and (key := (to, message.sender, message.offset)) not in seen:
            seen.add(key)
            return True
        return False

    stage.hold = loses_the_first
    stage.until(lambda: is_held(stage, sealed), 60)
    stage.release()
    assert stage.converge()[: len(log)] == log


def test_what_cannot_be_mended_is_left_as_it_is_and_tried_ever_less_often():
    stage, _, sealed = damaged_everywhere(lambda *_: 100)
    before, sent = bytes(stage.disks["a"].files[sealed.name].data), []
    stage.hold = lambda to, message: is_damaged_piece(message) and to == "a" and sent.append(message)
    stage.run(100)
    assert 4 <= len(sent) <= 16
    assert all(disk.files[sealed.name].data == before for disk in stage.disks.values())
    for member in stage.members.values():
        assert member.ready and "history_lost" in [one.key for one in member.status().troubles]
