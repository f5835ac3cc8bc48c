"""Changes of the archive, with real archivers and folders beside members on the stage."""

import asyncio
import dataclasses
import random
import shutil
import threading
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from galewatch.errors import Unavailable
from galewatch.log import records, segment
from galewatch.log.archive import archiver, impatient_store, object_store
from galewatch.log.archive.archive import Archive
from galewatch.log.archive_setting import ArchiveChange, Archives, change_in
from galewatch.log.entries import Kind
from galewatch.log.ledger.attestations import Seal
from galewatch.log.messages import TakeOver
from galewatch.log.segment import Segment, Span
from tests.log.stage import MemoryDisk, Stage


class _AtOnce:
    """The stage's disks are not made for threads."""

    def __init__(self, *_):
        pass

    def submit(self, work, *arguments):
        done = Future()
        try:
            done.set_result(work(*arguments))
        except Exception as error:
            done.set_exception(error)
        return done


class Scene:
    def __init__(self, folder):
        self.folder = folder
        self.stage = Stage.running(
            3, segment_entries=20, segments_kept=1, archive_retry_s=0.002, trouble_s=0.0, idle_tick_s=1.0
        )
        self.archivers, self._tasks = {}, {}

    def start_archivers(self, root_device=None):
        for zone, name in enumerate(self.stage.names):
            if name in self._tasks:
                self._tasks[name].cancel()
            local_machine = SimpleNamespace(
                cluster=SimpleNamespace(id="test", archive=None, originals_archives=[], drill=False),
                machine=SimpleNamespace(name=name, zone=zone),
            )
            member, propose = self.stage.members[name], partial(self._propose, name)
            self.archivers[name] = archiver.Archiver(
                local_machine, member, self.stage.disks[name], self.stage.settings, propose, root_device
            )
            self._tasks[name] = asyncio.create_task(self.archivers[name].run())

    def _propose(self, name, change):
        if (proposed := change_in(change)).step == "gathered" and self.markers():
            self.assert_all_is_in(Path(proposed.address).name)
        self.stage.submit(change, at=name, kind=Kind.ARCHIVE)

    @property
    def archives(self):
        return self.stage.members[self.stage.leader or "a"].store.ledger.archives

    @property
    def troubles(self):
        return [trouble.summary for one in self.archivers.values() for trouble in one.troubles()]

    def set(self, name):
        (self.folder / name).mkdir(exist_ok=True)
        position = self.stage.write().verdicts[0].first
        change = ArchiveChange("set", str(self.folder / name), position)
        self.stage.write(msgspec.msgpack.encode(change), kind=Kind.ARCHIVE)

    def objects(self, name):
        return sorted((self.folder / name / "test").glob("*.segment"))

    def markers(self):
        return {
            one
            for m in self.stage.members.values()
            for one in m.store.sealed_segments.segments
            if one.archived
        }

    async def until(self, condition):
        async with asyncio.timeout(30):
            while not condition():
                assert not any(task.done() and task.result() for task in self._tasks.values())
                await asyncio.sleep(0.001)

    async def fill(self, segments):
        for _ in range(20 * segments):
            self.stage.write()
        shelves = [member.store.sealed_segments for member in self.stage.members.values()]
        await self.until(
            lambda: all(
                len(sealed_segments.local) <= 1 + zone for zone, sealed_segments in enumerate(shelves)
            )
        )

    def name_as_0_6_0_did(self):
        for marker in self.markers():
            plain, folder = marker._replace(digest=""), self.folder / "old" / "test"
            (folder / marker.object_name).rename(folder / plain.object_name)
            for name, member in self.stage.members.items():
                if marker in member.store.sealed_segments.segments:
                    self.stage.disks[name].rename(marker.name, plain.name)
                    member.store.sealed_segments.add(plain)

    def restore(self):
        self.stage.kill(*self.stage.names)
        self.stage.witnesses = {name: MemoryDisk() for name in self.stage.names}
        self.stage.start(*self.stage.names)
        self.stage.until(lambda: all(member.ready for member in self.stage.members.values()))
        self.start_archivers()

    def elect(self, name):
        stage = self.stage
        if stage.leader != name:
            stage.run(0.1)
            stage.members[name].receive(TakeOver(stage.leader, stage.members[name].state.term))
            stage.until(lambda: stage.leader == name)

    def change_leader(self):
        old = self.stage.leader
        self.stage.run(1)
        self.stage.members[old].hand_over()
        self.stage.until(lambda: self.stage.leader not in (old, None))

    def assert_all_is_in(self, name):
        alone = Archive(Archives(str(self.folder / name)), "test", "a")
        assert self.markers()
        for marker in self.markers():
            try:
                entries = alone.read(marker, Span(marker.first_index, None, 1 << 20))
            except Unavailable as error:
                raise AssertionError(str(error)) from None
            assert entries[-1].index == marker.last_index


@pytest.fixture
def play(tmp_path, monkeypatch):
    monkeypatch.setattr(archiver, "ThreadPoolExecutor", _AtOnce)
    monkeypatch.setattr(object_store.Folder, "sync", lambda *_: None)
    monkeypatch.setattr(object_store.Folder, "sync_folder", lambda *_: None)

    def play(story):
        async def run():
            scene = Scene(tmp_path)
            scene.start_archivers()
            scene.set("old")
            await scene.fill(6)
            await story(scene)

        asyncio.run(run())

    return play


@pytest.mark.parametrize("seed", range(24))
def test_once_a_move_has_ended_every_members_markers_lead_to_the_new_archive(play, seed):
    rng = random.Random(seed)

    async def story(scene):
        if seed % 2:
            scene.name_as_0_6_0_did()
            scene.restore()
            await scene.fill(rng.randrange(3))
        for _ in range(rng.randrange(3)):
            scene.change_leader()
        if seed % 3 == 0:  # A copy by hand was interrupted.
            shutil.copytree(scene.folder / "old", scene.folder / "new")
            cut = rng.choice(scene.objects("new"))
            cut.write_bytes(cut.read_bytes()[:-100])
        scene.set("new")
        for marker in scene.markers():
            assert scene.archivers["a"].archive.read(marker, Span(marker.first_index, None, 1 << 20))
        for _ in range(rng.randrange(4)):
            await asyncio.sleep(rng.uniform(0, 0.005))
            scene.change_leader()
        await scene.until(lambda: scene.archives.gathered)
        scene.assert_all_is_in("new")

    play(story)


def test_a_leader_that_still_holds_a_segment_copies_it_under_the_name_that_the_others_know(play):
    async def story(scene):
        scene.name_as_0_6_0_did()
        scene.restore()
        scene.elect("c")
        scene.set("new")
        await scene.until(lambda: scene.archives.gathered)
        scene.assert_all_is_in("new")

    play(story)


def test_a_name_that_the_former_archive_fails_to_look_up_is_copied_all_the_same(play, monkeypatch):
    async def story(scene):
        for marker in scene.markers():  # Members may know a segment by either name.
            folder = scene.folder / "old" / "test"
            shutil.copy(folder / marker.object_name, folder / marker._replace(digest="").object_name)
        size = object_store._SharedFolder.size

        def size_unless_plain(store, name):
            if store._path.parent.name == "old" and (named := Segment.named(name)) and not named.digest:
                raise Unavailable("a passing error")
            return size(store, name)

        monkeypatch.setattr(object_store._SharedFolder, "size", size_unless_plain)
        scene.set("new")
        await scene.until(lambda: scene.archives.gathered)
        assert {one.name for one in scene.objects("old")} <= {one.name for one in scene.objects("new")}

    play(story)


def test_an_archive_that_was_deleted_after_an_earlier_move_costs_the_next_no_second_copies(play):
    async def story(scene):
        oldest = min(scene.markers())
        for left, name in ("old", "new"), ("new", "newer"):
            scene.set(name)
            await scene.until(lambda: scene.archives.gathered)
            shutil.rmtree(scene.folder / left)
        assert [one.name for one in scene.objects("newer") if one.name < f"{2:016}"] == [oldest.object_name]

    play(story)


def test_a_follower_that_comes_to_lead_in_mid_round_does_not_end_the_move_early(play, monkeypatch):
    check, gather = Archive.check, Archive.gather

    async def story(scene):
        def check_and_win(archive, members):
            check(archive, members)
            if archive._machine == "c" and archive.archives.created and not archive.archives.gathered:
                scene.elect("c")

        def gather_only_at_c(archive, *arguments):
            if archive._machine != "c":
                raise Unavailable("it has not got round to it")
            gather(archive, *arguments)

        scene.elect("a")
        scene.stage.settings = dataclasses.replace(scene.stage.settings, archive_retry_s=0.5)
        scene.start_archivers()
        monkeypatch.setattr(Archive, "check", check_and_win)
        monkeypatch.setattr(Archive, "gather", gather_only_at_c)
        scene.set("new")
        await scene.until(lambda: scene.archives.gathered)
        scene.assert_all_is_in("new")

    play(story)


def test_the_archive_moves_back_to_a_folder_that_was_emptied(play):
    async def story(scene):
        for left, name in ("old", "new"), ("new", "old"):
            scene.set(name)
            await scene.until(lambda: scene.archives.gathered)
            shutil.rmtree(scene.folder / left)
        await scene.fill(2)
        scene.assert_all_is_in("old")

    play(story)


@pytest.mark.parametrize("harm", ["lost", "another history's"])
def test_one_segment_that_cannot_be_copied_keeps_the_move_open_and_holds_up_no_other(play, harm):
    async def story(scene):
        scene.name_as_0_6_0_did()
        _, second, *later = scene.objects("old")
        sound, in_new = second.read_bytes(), scene.folder / "new" / "test" / second.name
        if harm == "lost":
            second.unlink()
        else:
            in_new.parent.mkdir(parents=True)
            entries = [msgspec.structs.replace(entry, payload=b"else") for entry in entries_of(sound)]
            in_new.write_bytes(sealed(entries))
        scene.set("new")
        await scene.until(lambda: {one.name for one in later} <= {one.name for one in scene.objects("new")})
        await scene.until(lambda: any(second.name in trouble for trouble in scene.troubles))
        assert not scene.archives.gathered
        in_new.unlink(missing_ok=True)
        second.write_bytes(sound)
        await scene.until(lambda: scene.archives.gathered and not scene.troubles)
        scene.assert_all_is_in("new")

    play(story)


def entries_of(data):
    read_range = lambda offset, length: data[offset : offset + length]  # noqa: E731
    return segment.read(read_range, len(data), Span(segment.verify(data).first_index, None, 1 << 20))


def sealed(entries):
    data, offsets = bytearray(), [0]
    for entry in entries:
        offsets.append(offsets[-1] + records.append(data, entry))
    return bytes(data) + segment.footer(entries, offsets)


@pytest.fixture
def hanging(monkeypatch):
    """A set of folders in which a look for an object returns only when the set is emptied."""
    monkeypatch.setattr(impatient_store, "ANSWER_S", 0.5)
    size, folders, calls, ended = object_store._SharedFolder.size, set(), [], threading.Event()

    def hang(store, name):
        calls.append(store._path.parent.name)
        while store._path.parent.name in folders and not ended.wait(0.01):
            pass
        return size(store, name)

    monkeypatch.setattr(object_store._SharedFolder, "size", hang)
    yield folders, calls
    ended.set()


def test_a_mount_that_hangs_is_a_trouble_and_keeps_nobody_from_a_new_archive(play, hanging):
    async def story(scene):
        folders, calls = hanging
        folders.add("old")
        await scene.until(lambda: any("does not answer" in trouble for trouble in scene.troubles))
        calls.clear()
        for _ in range(100):
            with pytest.raises(Unavailable, match="does not answer"):
                scene.archivers["a"].archive.read(min(scene.markers()), Span(1, None, 1000))
        assert len(calls) < 10
        scene.set("new")
        await scene.fill(4)
        assert not scene.archives.gathered
        folders.clear()
        await scene.until(lambda: scene.archives.gathered)
        scene.assert_all_is_in("new")

    play(story)


def test_an_idle_archive_is_looked_at_in_every_round(play, monkeypatch):
    async def story(scene):
        one = scene.archivers["a"]
        await asyncio.sleep(0.1)
        await scene.until(lambda: not scene.troubles)
        monkeypatch.setattr(one, "_checked_at", float("inf"))  # No full check will fall due.
        shutil.rmtree(scene.folder / "old")
        await scene.until(one.troubles)

    play(story)


def test_segments_stay_on_disk_until_the_first_seal(play):
    async def story(scene):
        await scene.fill(4)
        confirmed = scene.stage.write().index
        for member in scene.stage.members.values():
            member.store.ledger.attested.confirmed = confirmed
        for _ in range(200):
            scene.stage.write()
        await asyncio.sleep(0.5)
        assert max(marker.last_index for marker in scene.markers()) <= confirmed

    play(story)


def test_segments_stay_on_disk_until_two_seals_have_passed_them(play):
    async def story(scene):
        members = scene.stage.members.values()

        def seal_at(index):
            for member in members:
                attested = member.store.ledger.attested
                attested.confirmed, attested.seals = (
                    index,
                    [*attested.seals, Seal(index, index, 0, "", "", 7)],
                )

        needed_after = scene.stage.write().index
        seal_at(needed_after)
        for _ in range(200):
            scene.stage.write()
        seal_at(head := scene.stage.write().index)
        sealed_segments = scene.stage.members["a"].store.sealed_segments
        await scene.until(lambda: sealed_segments.local[0].last_index > needed_after)
        await asyncio.sleep(0.1)
        assert max(marker.last_index for marker in scene.markers()) <= needed_after
        seal_at(head + 1)
        await scene.fill(0)

    play(story)
