"""A long run reads every decision again after each fault of a disk."""

import tracemalloc

from msgspec.structs import replace

from galewatch_lab.check.api import Decision, Voter
from galewatch_lab.check.record import DecisionsRead, Record, Run, start_record, write_seen
from tests.check.scene import INVENTORY, MACHINES

VOTERS = [Voter(machine, 1, "a call", 1) for machine in MACHINES]
DECISIONS = [Decision(n, n, n, f"slot {n}", n, "no_action", n, n, supporters=VOTERS) for n in range(1, 201)]
READ = DecisionsRead("n1", 0, 1, 200, after=0, limit=1000, decisions=DECISIONS)


def test_copies_of_a_decision_take_no_room_and_one_that_differs_is_kept(tmp_path):
    damaged = replace(READ, decisions=[replace(DECISIONS[0], supporters=VOTERS[1:])])
    reads = [damaged, *[READ] * 200, damaged]
    start_record(tmp_path, Run(1, INVENTORY, "settles", MACHINES))
    write_seen(tmp_path, "observer", reads)
    tracemalloc.start()
    try:
        record, (_, peak) = Record.load(tmp_path), tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert record.seen == reads
    assert peak < (tmp_path / "seen" / "observer.jsonl").stat().st_size / 4
