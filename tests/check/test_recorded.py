"""Histories to which the checker once objected wrongly."""

import shutil
from pathlib import Path

from galewatch.lab.check.judge import judge
from galewatch.lab.check.record import Record


def recorded(name, folder):
    """A rehearsal as it once went. A new one takes another course whenever the replicas' timing changes."""
    shutil.unpack_archive(Path(__file__).parent / "records" / f"{name}.zip", folder)
    return Record.load(folder)


def test_a_late_notice_dates_a_version_that_the_inventory_told_of(tmp_path):
    assert judge(recorded("108-rivals", tmp_path)).violations == []


def test_a_cancellation_that_comes_just_after_the_gates_own_is_no_veto(tmp_path):
    assert judge(recorded("107-items", tmp_path)).violations == []
