"""Piecing a log together from data folders, whole or not."""

import hashlib
import itertools
import shutil

import msgspec
import pytest
import zstandard

from galewatch.errors import InvalidInput
from galewatch.log import records, segment
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.log.ledger.attestations import Seal, Waiting
from galewatch.log.ledger.ledger import Ledger
from galewatch.log.ledger.tokens import Grant, Tokens
from galewatch.log.segment import Segment
from galewatch.log.storage.survey import PROMISES, SNAPSHOT, Promises, open_name
from galewatch.recovery.remains import Remains
from galewatch.recovery.salvage import salvage

SEGMENT = 10


def entry(index, term=1):
    return Entry(
        index, term, index, 1, index, index, Kind.EVENTS, [FrameBatch(1, "p", index)], [], b"%d" % index
    )


LOG = [entry(index) for index in range(1, 46)]


def segment_at(first):
    return Segment.of(LOG[first - 1 : first - 1 + SEGMENT])


def folder(path, log, snapshot_at=None, sealed_at=0, lineage="c", tokens=None):
    """A member's data folder. `snapshot_at` puts in a snapshot from another moment."""
    (path / "log").mkdir(parents=True)
    whole = len(log) // SEGMENT * SEGMENT
    for first in range(0, len(log), SEGMENT):
        entries = log[first : first + SEGMENT]
        encoded = [records.encode(one) for one in entries]
        if first < whole:
            footer = segment.footer(entries, [0, *itertools.accumulate(map(len, encoded))])
            (path / "log" / Segment.of(entries).name).write_bytes(b"".join(encoded) + footer)
        else:
            (path / "log" / open_name(first + 1)).write_bytes(b"".join(encoded))
    ledger = Ledger(10)
    for one in log[:whole] if snapshot_at is None else LOG[:snapshot_at]:
        ledger.apply(one)
    ledger.tokens = tokens
    if sealed_at:
        name = f"snapshot-{sealed_at}-{hashlib.sha256(b'state').hexdigest()}.zst"
        (path / "seals").mkdir()
        (path / "seals" / name).write_bytes(zstandard.compress(b"state"))
        ledger.attested.seals = [Seal(0, sealed_at, sealed_at, "digest", name, 5)]
    (path / "log" / SNAPSHOT).write_bytes(ledger.snapshot())
    (path / "log" / PROMISES).write_bytes(records.encode(Promises(lineage, log[-1].term)))
    return path


def salvaged(*paths):
    return salvage([Remains.read(path) for path in paths])


def rot(path, first):
    file = path / "log" / segment_at(first).name
    file.write_bytes(file.read_bytes().replace(b"\xc4\x02%d" % (first + 1), b"\xc4\x02??"))


def last_batch(found):
    return int.from_bytes(found.ledger.producers["p"][:8], "little")


def test_the_end_that_would_win_an_election_is_taken(tmp_path):
    longer = folder(tmp_path / "longer", LOG[:29])
    later = folder(tmp_path / "later", [*LOG[:23], entry(24, term=2)])
    found = salvaged(longer, later, folder(tmp_path / "behind", LOG[:12]))
    assert (found.last.index, found.last.term, found.sources[0].data) == (24, 2, later)


def test_each_damaged_segment_comes_from_a_disk_where_it_is_sound(tmp_path):
    one, other = folder(tmp_path / "one", LOG), folder(tmp_path / "other", LOG[:35])
    rot(one, 11)
    rot(other, 21)
    found = salvaged(one, other)
    assert (found.last.index, found.holes) == (45, [])
    assert (found.sealed[segment_at(11)].parents[1], found.sealed[segment_at(21)].parents[1]) == (other, one)


def test_a_torn_end_loses_only_its_last_entry(tmp_path):
    data = folder(tmp_path / "data", LOG)
    file = data / "log" / open_name(41)
    file.write_bytes(file.read_bytes()[:-3])
    assert salvaged(data).last.index == 44


@pytest.mark.parametrize("snapshot_at", [0, 10, 20, 30, 40])
def test_a_backup_whose_snapshot_is_from_another_moment_gives_the_ledger_of_its_segments(
    tmp_path, snapshot_at
):
    found = salvaged(folder(tmp_path / "backup", LOG[:25], snapshot_at))
    assert (found.ledger.last.index, last_batch(found), found.last.index) == (20, 20, 25)


def test_a_snapshot_that_is_too_new_is_wound_back_where_older_segments_are_archived(tmp_path):
    tokens = Tokens({"ana": Grant("ana", "digest", ["operate"])}, is_first_revoked=True)
    data = folder(tmp_path / "backup", LOG[:35], snapshot_at=40, sealed_at=38, tokens=tokens)
    (data / "log" / segment_at(1).name).unlink()
    (data / "log" / segment_at(1)._replace(archived=True).name).touch()
    found = salvaged(data)
    assert (found.last.index, last_batch(found), found.holes) == (35, 30, [])
    assert (found.ledger.attested.seals, found.ledger.attested.index) == ([], 30)
    assert found.tokens == tokens


def test_a_hole_before_the_newest_seal_is_reported_and_all_else_kept(tmp_path):
    data = folder(tmp_path / "data", LOG, sealed_at=25)
    rot(data, 11)
    found = salvaged(data)
    assert (found.holes, found.last.index) == ([(11, 20)], 45)


def test_a_seal_whose_snapshot_is_lost_bridges_no_hole(tmp_path):
    data = folder(tmp_path / "data", LOG, sealed_at=25)
    rot(data, 11)
    shutil.rmtree(data / "seals")
    found = salvaged(data)
    assert (found.holes, found.last.index) == ([], 10)


def test_a_log_that_has_no_seal_yet_ends_at_its_first_hole(tmp_path):
    data = folder(tmp_path / "data", LOG)
    rot(data, 21)
    found = salvaged(data)
    assert (found.holes, found.last.index, last_batch(found)) == ([], 20, 20)


def test_a_seal_beyond_the_end_of_the_recovered_log_bridges_no_hole(tmp_path):
    data = folder(tmp_path / "backup", LOG[:35], snapshot_at=40, sealed_at=38)
    rot(data, 11)
    found = salvaged(data)
    assert (found.holes, found.last.index) == ([], 10)


@pytest.mark.parametrize(
    ("checkpoint_at", "holes", "last"), [(25, [(11, 20)], 45), (5, [], 10), (46, [], 10)]
)
def test_an_old_checkpoint_bridges_a_hole_only_from_beyond_it_and_within_the_log(
    tmp_path, checkpoint_at, holes, last
):
    data = folder(tmp_path / "data", LOG)
    rot(data, 11)
    saved = {"memory": {"cluster": "c", "rules": 4, "clock": {"index": checkpoint_at}}}
    (data / "gate").mkdir()
    (data / "gate" / "checkpoint").write_bytes(zstandard.compress(msgspec.msgpack.encode(saved)))
    found = salvaged(data)
    assert (found.holes, found.last.index) == (holes, last)
    assert found.old_gate == (data / "gate" if checkpoint_at <= last else None)


def test_the_log_ends_at_a_hole_that_no_gate_could_cross(tmp_path):
    data = folder(tmp_path / "data", LOG, sealed_at=15)
    rot(data, 21)
    found = salvaged(data)
    assert (found.holes, found.last.index, last_batch(found)) == ([], 20, 20)


def test_a_disk_from_before_an_earlier_recovery_is_not_mixed_in(tmp_path):
    old, new = folder(tmp_path / "old", LOG), folder(tmp_path / "new", LOG[:15], lineage="c-1800000000")
    found = salvage([Remains.read(old), Remains.read(new)], taken_over=1800000000)
    assert (found.last.index, [one.data for one in found.outdated]) == (15, [old])


def test_a_wiped_folder_adds_nothing_and_a_wrong_path_is_refused(tmp_path):
    (wiped := tmp_path / "wiped").mkdir()
    assert salvaged(wiped, folder(tmp_path / "sound", LOG)).last.index == 45
    with pytest.raises(InvalidInput, match="hold no entry"):
        salvaged(wiped)
    with pytest.raises(InvalidInput, match="has no log/"):
        salvaged(tmp_path)


@pytest.mark.parametrize("at", [3, 10, 11, 25, 40, 41, 45])
def test_without_a_seal_from_after_a_hand_over_the_log_ends_just_before_it(tmp_path, at):
    upgraded = folder(tmp_path / "upgraded", LOG[:2], sealed_at=1)
    (snapshot,) = (upgraded / "seals").iterdir()
    log, seal = list(LOG), Seal(0, 0, 0, "", snapshot.name, 9, True)
    for index in range(at - 2, at + 1):
        payload = msgspec.msgpack.encode(Waiting(f"n{index}", 0, 9, seal))
        log[index - 1] = msgspec.structs.replace(entry(index), kind=Kind.MARK, batches=[], payload=payload)
    found = salvaged(old := folder(tmp_path / "old", log))
    assert (found.last.index, found.holes, found.seals, found.ends_before_hand_over) == (at - 1, [], [], True)
    found = salvaged(old, upgraded)
    assert (found.last.index, found.seals, found.ends_before_hand_over) == (45, [seal], False)
