"""`recover` says that only what was acknowledged after the position that it names may be lost."""

import random
import re
from types import SimpleNamespace

import msgspec
import pytest

from galewatch.cli.recover import _report
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.attestations import Mark
from tests.gateway.test_healing import SPARE, VOTERS
from tests.recovery.test_salvage import LOG, folder, salvaged


def positions_named(tmp_path, log):
    """The lowest and the highest. A leader and one follower survive."""
    found = salvaged(*(folder(tmp_path / name, log) for name in ("n1", "n2")))
    named = re.findall(r"position (\d+)", _report(found, [], SimpleNamespace(machines={})))
    return min(map(int, named)), max(map(int, named))


def add_tick(log):
    index = len(log) + 1
    log.append(Entry(index, 1, log[-1].last + 1, 1, index, index, Kind.TICK, [], [], b""))


def add_marks(log, through):
    for member in "n1", "n2":
        index, mark = len(log) + 1, msgspec.msgpack.encode(Mark(member, 0, through, through, [(0, "d")]))
        log.append(Entry(index, 1, log[-1].last + 1, 0, index, index, Kind.MARK, [], [], mark))


@pytest.mark.parametrize("seed", range(40))
def test_it_vouches_for_what_gates_read_and_not_for_what_a_leader_wrote_while_cut_off(tmp_path, seed):
    draw, log = random.Random(seed), LOG[:3]
    for _ in range(draw.randrange(1, 12)):
        add_tick(log)
        add_marks(log, read := len(log))
    for _ in range(draw.randrange(9)):
        add_tick(log)
    committed = max(read, len(log) // 10 * 10)  # Only committed entries are sealed.
    assert positions_named(tmp_path, log) == (log[committed - 1].last, log[-1].last)


def test_it_warns_if_the_folder_is_from_before_a_healing(tmp_path):
    found, healed = salvaged(folder(tmp_path, LOG)), [*VOTERS[1:], SPARE.as_member()]
    logged = SimpleNamespace(machines={one.name: one for one in healed})
    assert "the log lists them as members: n6" in _report(found, [*VOTERS, SPARE], logged)
    assert "as members" not in _report(found, healed, logged)


def test_marks_from_a_later_leaders_side_vouch_for_nothing(tmp_path):
    add_marks(log := LOG[:22], 22)
    add_tick(log)
    add_marks(log, 40)
    assert positions_named(tmp_path, log) == (22, 23)
