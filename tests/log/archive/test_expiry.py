"""Expired segments leave the archive too, unless another copy of the cluster may need them."""

import asyncio

import msgspec
import pytest

from galewatch.errors import Expired, Unavailable
from galewatch.log.archive import object_store, sightings
from galewatch.log.archive_setting import ArchiveChange
from galewatch.log.entries import Head, Kind
from galewatch.log.ledger import retention
from galewatch.log.segment import Segment, Span
from galewatch.log.server.history import SegmentReader
from tests.log.archive.test_archive_moves import play as play
from tests.log.expiring import make_due, say


def expire(scene):
    say(scene.stage, due := make_due(scene.stage))
    scene.stage.run(0.5)
    return due.through.index


def up_to(index, names):
    return [one for one in map(Segment.named, names) if one and one.last_index <= index]


def in_archive(scene, name, index):
    return up_to(index, [path.name for path in scene.objects(name)])


def on_disks(scene, index):
    return up_to(index, [name for disk in scene.stage.disks.values() for name in disk.names()])


def test_all_that_a_move_has_copied_goes_and_the_former_archive_is_left_alone(play):
    async def story(scene):
        scene.set("new")
        await scene.until(lambda: scene.archives.gathered)
        former, index = scene.objects("old"), expire(scene)
        await scene.until(lambda: not on_disks(scene, index))
        assert not in_archive(scene, "new", index) and scene.objects("old") == former and not scene.troubles

    play(story)


@pytest.mark.parametrize("last", ["old", "new"])
def test_an_unset_archive_holds_part_of_the_log_and_so_expires_with_it(play, last):
    async def story(scene):
        scene.set(last)
        await scene.until(lambda: scene.archives.gathered)
        unset = ArchiveChange("set", None, scene.stage.write().verdicts[0].first)
        scene.stage.write(msgspec.msgpack.encode(unset), kind=Kind.ARCHIVE)
        first, index = scene.objects("old"), expire(scene)
        await scene.until(lambda: not on_disks(scene, index))
        assert not in_archive(scene, last, index) and (last == "old" or scene.objects("old") == first)

    play(story)


def test_a_move_that_waits_for_a_lost_segment_ends_when_that_expires(play):
    async def story(scene):
        scene.objects("old")[0].unlink()
        scene.set("new")
        await scene.until(lambda: any("cannot be copied" in one for one in scene.troubles))
        index = expire(scene)
        await scene.until(
            lambda: scene.archives.gathered and not on_disks(scene, index) and not scene.troubles
        )
        assert not in_archive(scene, "new", index)

    play(story)


def test_a_refused_deletion_pages_and_is_finished_after_a_restart(play, monkeypatch):
    def refuse(*_):
        raise Unavailable("access denied")

    async def story(scene):
        with monkeypatch.context() as patch:
            patch.setattr(object_store._SharedFolder, "delete", refuse)
            index = expire(scene)
            await scene.until(
                lambda: any("cannot be deleted from it: access" in one for one in scene.troubles)
            )
            assert all(one.archived for one in on_disks(scene, index)) and in_archive(scene, "old", index)
            scene.start_archivers()
        await scene.until(lambda: not on_disks(scene, index))
        assert not in_archive(scene, "old", index)

    play(story)


def test_what_an_earlier_generation_archived_stays(play, monkeypatch):
    monkeypatch.setattr(retention, "GRACE_S", 0)

    async def story(scene):
        inherited = scene.objects("old")
        scene.restore()
        await scene.fill(5)
        index = expire(scene)
        await scene.until(lambda: not on_disks(scene, index))
        own_from = scene.stage.members["a"].store.ledger.retention.own_from
        assert set(inherited) <= set(scene.objects("old"))
        assert in_archive(scene, "old", index) == in_archive(scene, "old", own_from)

    play(story)


def test_a_backup_does_not_miss_what_its_original_has_deleted_since(play):
    async def story(scene):
        original, oldest = scene.archivers["a"].archive, min(scene.markers())
        original.announce_deletion(0, oldest.last_index)
        original.delete(oldest)
        scene.restore()
        await scene.fill(2)
        assert not scene.troubles
        history = SegmentReader(scene.stage.members["a"], scene.stage.disks["a"], scene.archivers["a"], None)
        with pytest.raises(Expired):
            await history.read(oldest, Span(1, None, 1), False)
        for member in scene.stage.members.values():
            assert member.store.sealed_segments.holding(1) == oldest
        scene.assert_all_is_in = lambda _: None
        scene.set("new")
        await scene.until(lambda: scene.archives.gathered)

    play(story)


def test_a_sighting_of_an_expired_entry_shows_no_loss():
    class Log:
        async def entries(self, *_, **__):
            raise Expired("deleted")

    assert not asyncio.run(sightings.is_lost(Log(), "c", sightings.Sighting("c", 0, 5, 1.0), Head(90, 90)))
