"""`recover` from folders that are each damaged, in different places."""

import pytest
from msgspec.structs import replace

from galewatch.cluster.config import Chart, Cluster
from galewatch.cluster.folder import write_cluster
from galewatch.log import records
from galewatch.log.storage.survey import open_name
from tests.operations.stage import galewatch
from tests.recovery.test_salvage import LOG, entry, folder, salvaged, segment_at


def damaged(path, name, index, log=LOG):
    file = folder(path, log) / "log" / name
    file.write_bytes(file.read_bytes().replace(b"\xc4\x02%d" % index, b"\xc4\x02??"))
    return path


def recover(tmp_path, *folders):
    members = Chart("ops", "gw", 7100).members
    write_cluster(tmp_path / "dir", Cluster(1, "c", members, "token", "secret", tls=True))
    return galewatch(None, "recover", tmp_path / "dir", "--yes", *(f"--data={one}" for one in folders)).out


def test_a_sealed_segment_is_pieced_together(tmp_path):
    name = segment_at(11).name
    said = recover(tmp_path, damaged(tmp_path / "a", name, 12), damaged(tmp_path / "b", name, 17))
    assert "The log ends at position 45," in said
    (written,) = tmp_path.glob(f"dir/recovered/*/data/log/{name}")
    assert written.read_bytes() == (folder(tmp_path / "sound", LOG) / "log" / name).read_bytes()


@pytest.mark.parametrize("first", [41, 42])
def test_so_is_an_open_one(tmp_path, first):
    name = open_name(41)
    said = recover(tmp_path, damaged(tmp_path / "a", name, first), damaged(tmp_path / "b", name, 44))
    assert "The log ends at position 45," in said and "Damaged" not in said


def test_damage_that_ends_the_log_is_named(tmp_path):
    said = recover(tmp_path, *(damaged(tmp_path / one, open_name(41), 43) for one in "ab"))
    assert "The log ends at position 42," in said and "Damaged" in said


def test_a_write_that_was_cut_short_is_no_damage(tmp_path):
    with (folder(tmp_path / "a", LOG) / "log" / open_name(41)).open("ab") as file:
        file.write(records.encode(entry(46))[:-1])
    assert "Damaged" not in recover(tmp_path, tmp_path / "a")


def test_the_ends_of_different_leaders_are_not_mixed(tmp_path):
    """The later leader replaced entry 42, and no folder has its own whole."""
    later = [*LOG[:41], *(entry(index, term=2) for index in range(42, 46))]
    found = salvaged(folder(tmp_path / "a", LOG), damaged(tmp_path / "b", open_name(41), 42, later))
    assert found.tail == LOG[40:]


def test_nor_is_a_segment_of_one_put_before_the_next_of_another(tmp_path):
    later = [*LOG[:41], *(entry(index, term=2) for index in range(42, 46))]
    data = damaged(tmp_path / "b", open_name(41), 42, later)
    (data / "log" / open_name(46)).write_bytes(records.encode(entry(46, term=2)))
    assert salvaged(folder(tmp_path / "a", LOG), data).tail == LOG[40:]


def test_a_record_of_an_open_segment_that_is_whole_nowhere_is_mended_from_its_sectors(tmp_path):
    log = [*LOG[:41], replace(entry(42), payload=bytes(4000)), *LOG[42:]]
    for number in 1, 2, 3:
        with (folder(tmp_path / str(number), log) / "log" / open_name(41)).open("r+b") as file:
            file.seek(1000 * number)
            file.write(b"rot")
    assert salvaged(*tmp_path.iterdir()).tail == log[40:]
