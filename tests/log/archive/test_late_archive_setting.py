"""An executor passes the archive's setting on to the log, and may be late with it."""

import msgspec

from galewatch.gate import records
from galewatch.log.archive_setting import ArchiveChange
from galewatch.log.entries import Appended, Kind
from galewatch.log.ledger.orders import pack_record
from tests.log.stage import Stage


def set_to(stage, address):
    return stage.write(pack_record(records.Setting("archive", address))).verdicts[0].first


def is_taken(stage, address, position):
    request = stage.submit(msgspec.msgpack.encode(ArchiveChange("set", address, position)), kind=Kind.ARCHIVE)
    stage.until(lambda: request in stage.answers)
    return isinstance(stage.answers[request], Appended)


def test_an_archive_that_was_set_and_given_up_again_does_not_come_back():
    stage = Stage.running()
    assert is_taken(stage, "/a", set_to(stage, "/a"))
    late = set_to(stage, "/b")
    set_to(stage, "/a")
    assert not is_taken(stage, "/b", late)
    stage.kill(stage.leader)
    stage.until(lambda: stage.leader)
    assert not is_taken(stage, "/b", late)
    assert is_taken(stage, "/c", set_to(stage, "/c"))
