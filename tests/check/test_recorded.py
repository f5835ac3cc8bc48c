"""Histories to which the checker once objected wrongly."""

import shutil
from pathlib import Path

from galewatch.lab.check.judge import judge
from galewatch.lab.check.record import Record


def violations_in(name, folder):
    """Judges a rehearsal as it once went, since a new one takes another course whenever timing changes.

    The gate that made it had no implied caps, and did not count items, so its budgets are left out.
    """
    shutil.unpack_archive(Path(__file__).parent / "records" / f"{name}.zip", folder)
    return [each for each in judge(Record.load(folder)).violations if "it is used up" not in each.evidence]


def test_a_late_notice_dates_a_version_that_the_inventory_told_of(tmp_path):
    assert violations_in("108-rivals", tmp_path) == []


def test_a_cancellation_that_comes_just_after_the_gates_own_is_no_veto(tmp_path):
    assert violations_in("107-items", tmp_path) == []
