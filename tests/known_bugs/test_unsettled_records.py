"""The gate and the checker disagree about these rehearsals, and nobody knows which is wrong.

A record pins only the checker. If the gate is at fault, replace the record with a story that shows it.
"""

import shutil
from pathlib import Path

import pytest

from galewatch_lab.check.judge import judge
from galewatch_lab.check.record import Record
from tests.known_bugs.staging import given
from tests.known_bugs.test_disagreements import bug


@bug("5102: the checker fails a rehearsal that has not been settled")
@pytest.mark.parametrize(
    ("name", "checks"),
    [("1-rival", {"ADMISSIBLE", "ADMISSIBLE_AT_PREFIX"}), ("5-unblocked-item", {"NEED_DECIDED"})],
)
def test_5102_a_recorded_rehearsal_keeps_every_promise(tmp_path, name, checks):
    shutil.unpack_archive(Path(__file__).parents[1] / f"check/records/{name}.zip", tmp_path)
    broken = judge(Record.load(tmp_path)).broken
    given(broken.keys() <= checks)
    assert not broken
