"""A seal's manifest and parts: who writes them, and how they are fetched and dropped. No cluster runs."""

import asyncio
import errno
import random
from types import SimpleNamespace
from unittest import mock

import pytest

from galewatch.errors import Unavailable
from galewatch.gate.history import repair, snapshot
from galewatch.gate.history.files import FOLDER, Files
from galewatch.gate.history.repair import Lost, Repair
from galewatch.gate.history.rows import History
from galewatch.gate.pipeline.api import SealShare
from galewatch.gate.server.fold import Candidate
from galewatch.gate.server.sealer import Sealer
from galewatch.log.ledger.attestations import Attested, Seal
from galewatch.log.storage.disk import Folder
from galewatch.notifier import Notifier
from galewatch.recovery.salvage import has_survived

SERIES = 5 * snapshot.SERIES_PER_PART
FULL = OSError(errno.ENOSPC, "No space left on device")


def state(seed=0):
    """Every fifth partition is blank."""
    draw = random.Random(seed).randbytes
    partitions = {f"partitions.{number}": draw(300) for number in range(64) if number % 5}
    return {"format": b"\5", "world": draw(9000), "partition": draw(20), **partitions}


def sections(chosen):
    return [(name, [content[:7], content[7:]]) for name, content in chosen.items()]


def seal(files, index):
    name = snapshot.write(files, index, SERIES, History(), sections(state(index)))
    return Seal(index, index, index, "", name, 0)


def on_disk(folder):
    return sorted(path.name for path in (folder / FOLDER).iterdir())


@pytest.fixture(autouse=True)
def small_files(monkeypatch):
    monkeypatch.setattr(snapshot, "INLINE_BYTES_MAX", 1000)
    monkeypatch.setattr(snapshot, "FILE_BYTES_MAX", 4000)


@pytest.fixture
def pair(tmp_path, monkeypatch):
    """A member with one peer, and no archive."""
    ours, theirs = Files(tmp_path / "ours"), Files(tmp_path / "theirs")
    monkeypatch.setattr(
        repair, "HistoryArchiver", lambda *_: mock.Mock(fetch=mock.AsyncMock(side_effect=Unavailable))
    )
    file_of = mock.AsyncMock(side_effect=lambda _, name: theirs.packed(name))
    gates = SimpleNamespace(peers=lambda: [SimpleNamespace(name="n2")], file_of=file_of)
    return SimpleNamespace(ours=ours, theirs=theirs, repair=Repair(None, ours, None, gates), file_of=file_of)


@pytest.mark.parametrize(
    "shares",
    [
        [range(32), range(32, 64)],
        [range(21), range(21, 42), range(42, 64)],
        [range(1, 64, 2), range(0, 64, 2)],
    ],
    ids=["aligned", "thirds", "interleaved"],
)
def test_every_layout_of_writers_gives_the_same_files(tmp_path, shares):
    expected, whole, files = seal(Files(tmp_path / "one"), 0), state(), Files(tmp_path / "many")
    written = []
    for own in shares:
        its = {name: whole.pop(name) for number in own if (name := f"partitions.{number}") in whole}
        written.append(snapshot.write_parts(Files(tmp_path / "many"), 0, SERIES, sections(its), own))
    assert any(one.loose for one in written) == (shares[0] != range(32))
    for rest in snapshot.history_sections(files, History()), sections(whole):
        written.append(snapshot.write_parts(files, 0, SERIES, rest))
    assert snapshot.write_manifest(files, 0, SERIES, written) == expected.snapshot
    assert on_disk(tmp_path / "many") == on_disk(tmp_path / "one")
    assert snapshot.Sealed(expected.snapshot, files.content) == state()
    assert max(len(files.content(name)) for name in files.names() if name.startswith("part")) == 4000


def test_a_small_fleets_seal_is_one_file(tmp_path, monkeypatch):
    monkeypatch.undo()
    name = snapshot.write(Files(tmp_path), 0, 500, History(), sections(state()))
    assert on_disk(tmp_path) == [name]


def test_no_manifest_is_written_for_a_part_that_has_gone(tmp_path):
    files = Files(tmp_path)
    written = snapshot.write_parts(files, 0, SERIES, sections(state()))
    (tmp_path / FOLDER / files.names()[0]).unlink()
    with pytest.raises(FileNotFoundError):
        snapshot.write_manifest(files, 0, SERIES, [written])


def test_only_the_parts_that_are_missing_or_damaged_are_fetched(pair, tmp_path):
    made, _ = seal(pair.theirs, 1), seal(pair.ours, 1)
    missing, damaged = (tmp_path / "ours" / FOLDER / name for name in pair.ours.names()[:2])
    missing.unlink()
    damaged.write_bytes(damaged.read_bytes()[:-9])
    assert asyncio.run(pair.repair.sealed(made.snapshot)) == state(1)
    assert {call.args[1] for call in pair.file_of.call_args_list} == {missing.name, damaged.name}
    assert pair.repair.holds(made.snapshot)


def test_a_member_with_a_full_disk_opens_a_peers_seal_and_does_not_claim_to_hold_it(pair):
    made = seal(pair.theirs, 1)
    with mock.patch.object(Folder, "write", side_effect=FULL):
        assert asyncio.run(pair.repair.sealed(made.snapshot)) == state(1)
    assert not pair.repair.holds(made.snapshot)


def test_a_seal_is_lost_with_any_one_part_and_survives_if_each_is_somewhere(pair, tmp_path):
    made, _ = seal(pair.theirs, 1), seal(pair.ours, 1)
    folders = [SimpleNamespace(data=tmp_path / name) for name in ("ours", "theirs")]
    first, second = pair.ours.names()[:2]
    pair.ours.remove(first)
    pair.theirs.remove(second)
    assert [has_survived(made, some) for some in (folders[:1], folders[1:], folders)] == [False, False, True]
    pair.theirs.remove(first)
    with pytest.raises(Lost, match=first):
        asyncio.run(pair.repair.sealed(made.snapshot))


def test_a_wiped_member_is_complete_only_once_it_has_every_part(pair, monkeypatch):
    async def repaired():
        task = asyncio.create_task(pair.repair.keep_repairing())
        while not (pair.repair.complete or task.done()):
            await asyncio.sleep(0)
        task.cancel()
        return pair.ours.names()

    monkeypatch.setattr(repair, "REPAIR_EVERY_S", 0)
    older, wanted = seal(pair.theirs, 1), pair.theirs.names()
    pair.repair.seals, pair.repair.history = [older, seal(pair.theirs, 2)], History()
    assert set(asyncio.run(repaired())) >= set(wanted)


def test_old_parts_and_drafts_are_dropped_and_those_of_kept_or_later_seals_stay(pair, tmp_path):
    read, unread, _ = (seal(pair.ours, index) for index in (1, 2, 9))
    kept = pair.ours.names()
    pair.repair.read_manifests([read.snapshot])
    seal(pair.ours, 3)
    snapshot.write_parts(pair.ours, 1, SERIES, sections(state(7)))  # Of a gate that had diverged, and died.
    (tmp_path / "ours" / FOLDER / "part-000000000004-77.partial").touch()
    pair.repair.drop_snapshots(9, [read, unread])
    assert on_disk(tmp_path / "ours") == kept


def test_the_seal_from_which_a_new_shard_would_start_stays_while_it_is_in_use(pair, tmp_path):
    old, newest = seal(pair.ours, 1), seal(pair.ours, 2)
    pair.repair.read_manifests([old.snapshot, newest.snapshot])
    for in_use in old.snapshot, None:
        pair.repair.in_use = lambda name=in_use: name
        pair.repair.drop_snapshots(2, [newest])
        assert pair.repair.holds(old.snapshot) == bool(in_use)


def test_a_seal_that_fills_the_disk_gives_back_the_room_that_it_took(pair, tmp_path):
    def write_until_full(*arguments, write=Folder.write):
        if len(on_disk(tmp_path / "ours")) > len(before) + 3:
            raise FULL
        write(*arguments)

    async def shares():
        return [SealShare(snapshot.write_parts(pair.ours, 2, SERIES, sections(state(2))))]

    fold, before = SimpleNamespace(attested=Attested(seals=[seal(pair.ours, 1)])), pair.ours.names()
    candidate = Candidate(Seal(2, 2, 2, "", "", 0), SERIES, History(), shares)
    with mock.patch.object(Folder, "write", write_until_full), pytest.raises(OSError, match="No space"):
        asyncio.run(Sealer(fold, None, pair.ours, pair.repair, Notifier(), None)._seal(candidate))
    assert on_disk(tmp_path / "ours") == before


def test_no_chunk_is_written_while_a_part_holds_the_writers_lock(tmp_path):
    files, locked = Files(tmp_path), []
    with mock.patch.object(History, "write_full_chunks", lambda *_: locked.append(files._writing.locked())):
        seal(files, 0)
    assert locked == [False]
