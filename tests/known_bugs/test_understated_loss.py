"""`recover` says that only what was acknowledged after the position that it names may be lost."""

import re
from types import SimpleNamespace

from galewatch.cli.recover import _report
from tests.known_bugs.staging import given, with_control
from tests.recovery.test_salvage import LOG, folder, salvaged

COMMITTED = 23


@with_control("uncommitted", 0, 5, "1162: it names only the log's end, committed or not")
def test_1162_the_report_does_not_vouch_for_what_a_leader_wrote_while_cut_off(tmp_path, uncommitted):
    """A leader and one follower survive. The other three may have given the next positions to others."""
    found = salvaged(*(folder(tmp_path / name, LOG[: COMMITTED + uncommitted]) for name in ("n1", "n2")))
    positions = re.findall(r"position (\d+)", _report(found, [], SimpleNamespace(machines={})))
    given(positions)
    assert min(map(int, positions)) <= COMMITTED
