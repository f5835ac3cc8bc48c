"""Histories to which the checker once objected wrongly."""

import shutil
from pathlib import Path
from unittest import mock

from galewatch_lab.check.judge import judge
from galewatch_lab.check.record import Record


def violations_in(name, folder):
    """Judges a rehearsal as it once went, since a new one takes another course whenever timing changes.

    The gate that made it had no implied caps, so those are lifted.
    """
    shutil.unpack_archive(Path(__file__).parent / "records" / f"{name}.zip", folder)
    with mock.patch("galewatch_lab.check.reading.edits.with_caps", lambda policy, _: policy):
        return judge(Record.load(folder)).violations


def test_a_late_notice_dates_a_version_that_the_inventory_told_of(tmp_path):
    assert violations_in("108-rivals", tmp_path) == []


def test_a_cancellation_that_comes_just_after_the_gates_own_is_no_veto(tmp_path):
    """That gate counted a host once in a budget, whatever its items. Nothing else is wrong."""
    assert [violation.evidence for violation in violations_in("107-items", tmp_path)] == [
        "decision 32 at 13062 (act: fix2 h2 as replay-0-32) breaks rule10: it is used up in r0"
    ]
