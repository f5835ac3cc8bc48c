"""The gate pages `deploy cannot tell`, where the checker requires the rollback. Nobody knows which is wrong.

The record is of the rehearsal `102 mixed`, and pins only the checker.
If the gate is at fault, replace the record with a story that shows it.
"""

import shutil
from pathlib import Path

from galewatch_lab.check.judge import judge
from galewatch_lab.check.record import Record
from tests.known_bugs.staging import given
from tests.known_bugs.test_disagreements import bug


@bug("3842: a version ran for 3.5 s, and its successor's notice came 52 s late")
def test_3842_the_gate_and_the_checker_agree_on_a_version_that_ran_briefly(tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "check/records/102-late-notice.zip", tmp_path)
    broken = judge(Record.load(tmp_path)).broken
    given(broken.keys() <= {"NEED_DECIDED", "NEED_MET"})
    assert not broken
