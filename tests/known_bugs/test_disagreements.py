"""Histories that the gate and the checker read differently."""

import shutil
from pathlib import Path

import pytest

from galewatch.lab.check.judge import judge
from galewatch.lab.check.record import Record
from tests.check.rehearsed import rehearse


def bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {reason}")


def recorded(name, folder):
    """A rehearsal as it once went. A new one takes another course whenever the replicas' timing changes."""
    shutil.unpack_archive(Path(__file__).parent / "records" / f"{name}.zip", folder)
    return Record.load(folder)


@bug("620: the checker takes an inventory that lagged behind a late notice for a second deploy")
def test_620_a_late_notice_dates_a_version_that_the_inventory_told_of(tmp_path):
    assert judge(recorded("108-rivals", tmp_path)).violations == []


@bug("700: the gate misses a healthy run on an instance that leaves before its next look, and keeps a budget")
def test_700_a_budget_comes_back_when_a_short_lived_instance_shows_the_symptom_gone():
    assert judge(rehearse(304, blinks=True).record()).violations == []


@bug("620: the checker takes a refused cancellation for a veto, if the gate cancelled at the same position")
def test_620_a_cancellation_that_comes_just_after_the_gates_own_is_no_veto(tmp_path):
    assert judge(recorded("107-items", tmp_path)).violations == []
