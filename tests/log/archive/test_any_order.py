"""What was acknowledged reads back, through any order of retention, moves, outages and recoveries.

A read may fail only in an outage, or as `Expired`. Once an entry has been read in a generation, only that
generation's own retention may take it.
"""

import itertools
import random
import shutil

import msgspec
import pytest

from galewatch.errors import Expired, Unavailable
from galewatch.log.archive.archive import Archive
from galewatch.log.archive_setting import ArchiveChange
from galewatch.log.entries import Kind
from galewatch.log.ledger import retention
from galewatch.log.segment import Segment, Span
from galewatch.log.server.history import SegmentReader
from tests.log.archive.test_archive_moves import _AtOnce
from tests.log.archive.test_archive_moves import play as play
from tests.log.archive.test_expiry import expire, on_disks
from tests.log.expiring import seal


@pytest.fixture(autouse=True)
def no_threads(monkeypatch):
    monkeypatch.setattr("galewatch.log.archive.archive.ImpatientStore", lambda store, _: store)
    monkeypatch.setattr("galewatch.log.server.history.ThreadPoolExecutor", _AtOnce)


class Operator:
    """Each public method is a step, and `take` reads the whole log on every member after each."""

    def __init__(self, scene):
        self._scene, self._stage, self._numbers = scene, scene.stage, itertools.count()
        scene.assert_all_is_in = lambda _: None  # The reads do that.
        self._acknowledged, self._gone = {}, set()
        self._archive, self._backup, self._ever_expired = "old", None, 0

    async def take(self, *steps):
        for step in steps:
            await getattr(self, step)()
            await self._check()

    async def write(self):
        for _ in range(70):
            payload = b"event %d" % next(self._numbers)
            self._acknowledged[self._stage.write(payload).index] = payload
        for _ in range(2):
            seal(self._stage)
        if self._archive:
            await self._scene.fill(0)

    async def expire(self):
        index = expire(self._scene)
        self._gone |= {one for one in self._acknowledged if one <= index}
        self._ever_expired = max(self._ever_expired, index)
        await self._scene.until(lambda: not on_disks(self._scene, index))

    async def move(self):
        self._archive = f"archive-{next(self._numbers)}"
        self._scene.set(self._archive)
        await self._scene.until(lambda: self._scene.archives.created)

    async def move_with_outage(self):
        """The former archives go away once their notes are copied, until the move ends or complains."""
        scene, copy_notes, away = self._scene, Archive.copy_deletion_notes, {}
        former = list(scene.folder.iterdir())

        def copy_notes_and_fail(archive, generations):
            copy_notes(archive, generations)
            if not away and archive.archives.current not in map(str, former):
                away.update({one: one.rename(one.with_suffix(".away")) for one in former})

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Archive, "copy_deletion_notes", copy_notes_and_fail)
            await self.move()
            await scene.until(lambda: scene.archives.gathered or (away and scene.troubles))
        await self._check(is_outage=True)
        for folder, moved in away.items():
            moved.rename(folder)

    async def recover_from_before_a_move(self):
        """The backup knows only archives that are gone, so the operator sets the new one again."""
        backup = self._backup
        await self.move()
        await self.delete_former()
        new, self._backup = self._archive, backup
        self._restore()
        self._archive = new
        self._scene.set(new)
        await self._scene.until(lambda: self._scene.archives.gathered)
        await self._note_what_is_gone()

    async def unset(self):
        self._archive, change = None, ArchiveChange("set", None, self._stage.write().verdicts[0].first)
        self._stage.write(msgspec.msgpack.encode(change), kind=Kind.ARCHIVE)

    async def delete_former(self):
        """As the manual allows once a move has ended. A backup that names a former archive goes with it."""
        if self._archive:
            await self._scene.until(lambda: self._scene.archives.gathered)
            for folder in set(self._scene.folder.iterdir()) - {self._scene.folder / self._archive}:
                shutil.rmtree(
                    folder.rename(folder.with_name(f"bin-{next(self._numbers)}")), ignore_errors=True
                )
                self._backup = None

    async def outage(self):
        folders = {one: one.rename(one.with_suffix(".away")) for one in list(self._scene.folder.iterdir())}
        await self._check(is_outage=True)
        for folder, away in folders.items():
            away.rename(folder)

    async def back_up(self):
        disks = {name: disk.copy(same_identities=True) for name, disk in self._stage.disks.items()}
        self._backup = disks, dict(self._acknowledged), self._archive

    async def recover(self):
        self._restore()
        await self._note_what_is_gone()

    def _restore(self):
        if self._backup:
            (self._stage.disks, self._acknowledged, self._archive), self._backup = self._backup, None
        self._scene.restore()

    async def _note_what_is_gone(self):
        self._gone = set()
        for name in self._stage.names:
            self._gone |= {index for index, read in (await self._read_all(name)).items() if read is Expired}
        assert max(self._gone, default=0) <= self._ever_expired

    def _history(self, name):
        stage = self._stage
        return SegmentReader(
            stage.members[name], stage.disks[name], self._scene.archivers[name], self._ask_peer
        )

    async def _ask_peer(self, name, span):
        return None if self._stage.members[name].read(span).archived else self._stage.read(name, span)

    async def _read(self, name, index):
        span, member = Span(index, None, 1 << 20), self._stage.members[name]
        found = member.read(span)
        if isinstance(found, Segment) and found.archived:
            return await self._history(name).read(found, span, False)
        return self._stage.read(name, span)

    async def _read_all(self, name):
        """Each acknowledged entry's payload, or the class of its failure."""
        got, member = {}, self._stage.members[name]
        for index in self._acknowledged:
            if member.has_expired(Span(index, None, 1)):
                got[index] = Expired
            elif index not in got:
                try:
                    got |= {entry.index: entry.payload for entry in await self._read(name, index)}
                except Unavailable as error:
                    got |= dict.fromkeys(
                        range(index, member.store.sealed_segments.holding(index).last_index + 1), type(error)
                    )
        return {index: got[index] for index in self._acknowledged}

    async def _check(self, is_outage=False):
        for name in self._stage.names:
            got = await self._read_all(name)
            for index, payload in self._acknowledged.items():
                allowed = [payload] + [Expired] * (index in self._gone) + [Unavailable] * is_outage
                assert got[index] in allowed, (name, index)
            if not is_outage:
                await self._check_where_it_starts(name, got)

    async def _check_where_it_starts(self, name, got):
        async def entry_at(index):
            return (await self._read(name, index))[0]

        await (history := self._history(name)).look_for_deletions(entry_at)
        horizon = history.horizon.index
        assert [index for index, read in got.items() if index > horizon and read is Expired] == []
        assert got.get(horizon, Expired) is Expired


STORIES = {
    "a move takes along what a backup brought back": "back_up write expire recover write move delete_former",
    "what expired since a backup stays expired": "write back_up expire recover move delete_former",
    "expiry with the archive unset is no loss": "write back_up unset expire recover move delete_former",
    "a move waits out an outage": "back_up write expire recover write move_with_outage delete_former",
    "so it does a generation later": "back_up write expire recover write recover move_with_outage",
    "a move takes its own note along": "write back_up expire recover_from_before_a_move",
    "a move vouches for an older note": "back_up expire recover write back_up recover_from_before_a_move",
}


@pytest.mark.parametrize("story", STORIES)
def test_a_story(play, story):
    play(lambda scene: Operator(scene).take("write", *STORIES[story].split()))


@pytest.mark.parametrize("seed", range(12))
def test_a_random_order(play, seed, monkeypatch):
    monkeypatch.setattr(retention, "GRACE_S", 0)
    rng, steps = random.Random(seed), ["write"]
    others = ["write", "write", "expire", "expire", "move", "unset", "outage"]
    for _ in range(2):
        steps += ["back_up", *rng.sample(others, 3), "recover", *rng.sample(others, 2), "move"]
        steps += rng.sample(["outage", "delete_former", "delete_former"], 2)
    play(lambda scene: Operator(scene).take(*steps))


@pytest.mark.parametrize("seed", range(12))
def test_a_random_order_with_faults_around_moves(play, seed, monkeypatch):
    monkeypatch.setattr(retention, "GRACE_S", 0)
    rng, steps = random.Random(seed), ["write"]
    for _ in range(2):
        steps += ["back_up", *rng.sample(["write", "write", "expire", "expire"], 3)]
        steps += [rng.choice(["recover", "recover", "recover_from_before_a_move"])]
        steps += [*rng.sample(["write", "write", "expire", "unset"], 2), "move_with_outage", "delete_former"]
    play(lambda scene: Operator(scene).take(*steps))


def test_a_move_does_not_trust_its_logged_progress(play):
    """Here it is of objects that have since been removed."""

    async def story(scene):
        scene.set("new")
        archives, through = scene.archives, max(scene.markers()).last_index
        (scene.folder / "new/test").mkdir()
        progress = ArchiveChange("created", archives.current, archives.position, through)
        scene.stage.write(msgspec.msgpack.encode(progress), kind=Kind.ARCHIVE)
        await scene.until(lambda: scene.archives.gathered)
        scene.assert_all_is_in("new")

    play(story)
