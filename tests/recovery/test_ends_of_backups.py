"""A backup has all that its member had synced, or is refused."""

import pytest

from galewatch.errors import InvalidInput
from galewatch.log import records
from galewatch.log.messages import LogEnd
from galewatch.log.storage.disk import Folder
from galewatch.log.storage.survey import IDENTITY, SNAPSHOT, open_name
from galewatch.log.storage.witness import Witness
from galewatch.recovery import backup
from tests.operations.stage import galewatch
from tests.recovery.test_salvage import LOG, entry, folder, salvaged


def member(data):
    """Its open segment has entries 41 to 90, over several sectors."""
    folder(data, LOG)
    open_segment(data).write_bytes(b"".join(records.encode(entry(index)) for index in range(41, 91)))
    (data / "log" / IDENTITY).touch()
    return data


def open_segment(data):
    return data / "log" / open_name(41)


def vouch(home, data, end, name="n1"):
    log, witnesses = Folder(data / "log"), Folder(home / "witness")
    Witness(witnesses, name, "c").record(log.identity(IDENTITY), end.term, True, end)
    log.close()
    witnesses.close()


def change(data, edit):
    open_segment(data).write_bytes(edit(open_segment(data).read_bytes()))


def end_of_backup(data):
    backup.back_up(data, target := data.with_name("backup"))
    return salvaged(target).last.index


@pytest.mark.parametrize("has_witness", [False, True])
@pytest.mark.parametrize("zeros", [slice(512, 1024), slice(1024, None)])
def test_zeros_in_an_open_segment_are_damage(tmp_path, has_witness, zeros):
    data = member(tmp_path / "data" / "n1")
    if has_witness:
        vouch(tmp_path, data, LogEnd(1, 90))
    contents = bytearray(open_segment(data).read_bytes())
    contents[zeros] = bytes(len(contents[zeros]))
    open_segment(data).write_bytes(contents)
    with pytest.raises(InvalidInput, match="back up another"):
        end_of_backup(data)
    assert [path.name for path in data.parent.iterdir()] == ["n1"]


@pytest.mark.parametrize("lost", [1, len(records.encode(entry(90))), 10_000])
def test_a_log_that_ends_before_its_witness_says_is_refused(tmp_path, lost):
    vouch(tmp_path, data := member(tmp_path / "data" / "n1"), LogEnd(1, 90))
    change(data, lambda contents: contents[:-lost])
    with pytest.raises(InvalidInput, match="had reached 90"):
        end_of_backup(data)


def test_the_witness_of_a_data_folder_elsewhere_is_in_the_folder_that_is_named(tmp_path):
    vouch(tmp_path / "home", data := member(tmp_path / "disk"), LogEnd(1, 90))
    open_segment(data).unlink()
    assert "had reached 90" in galewatch(None, "backup", data, tmp_path / "b", "-c", tmp_path / "home").err


def test_entries_that_follow_nothing_are_refused(tmp_path):
    data = member(tmp_path / "data" / "n1")
    (data / "log" / SNAPSHOT).unlink()
    with pytest.raises(InvalidInput, match="had reached 90"):
        end_of_backup(data)


@pytest.mark.parametrize("has_witness", [False, True])
def test_a_write_may_be_under_way(tmp_path, has_witness):
    data = member(tmp_path / "data" / "n1")
    vouch(tmp_path, member(tmp_path / "data" / "n0"), LogEnd(1, 99), "n0")
    if has_witness:
        vouch(tmp_path, data, LogEnd(1, 89))
    change(data, lambda contents: contents[:-1])
    assert end_of_backup(data) == 89


def test_a_power_cut_may_leave_zeros_in_what_was_not_synced(tmp_path):
    vouch(tmp_path, data := member(tmp_path / "data" / "n1"), LogEnd(1, 90))
    change(data, lambda contents: contents + bytes(2048) + b"more")
    assert end_of_backup(data) == 90


@pytest.mark.parametrize("end", [LogEnd(1, 90), LogEnd(2, 99)])
def test_a_new_leader_may_have_entries_dropped_meanwhile(tmp_path, monkeypatch, end):
    vouch(tmp_path, data := member(tmp_path / "data" / "n1"), LogEnd(1, 95))
    hold = backup._hold_changing_files
    monkeypatch.setattr(
        backup, "_hold_changing_files", lambda *given: vouch(tmp_path, data, end) or hold(*given)
    )
    assert end_of_backup(data) == 90
