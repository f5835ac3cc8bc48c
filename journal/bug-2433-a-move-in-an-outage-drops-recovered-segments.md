# Bug 2433: a move ends without the segments that a backup brought back

**Found by** a model-run tester, on real processes.

**How it showed.** Too short a retention was undone by a recovery, and the backup's segments were archived again. The archive was then moved, and the old one had an outage in mid-move.
`archive_moving` turned false everywhere, with no trouble. Once the old archive was deleted, an event that all five machines had given read as expired.
Failed 2 of 2, with hurried clocks, and passed with no outage.

**Cause.** Since [bug 2366](bug-2366-a-move-after-a-recovery-never-ends.md), `Archive.was_deleted` takes a former archive that does not answer for one that lacks the segment.
The move and its last check both go by that, which reopens bug 2004.

**Test.** The expected failure is in `tests/known_bugs/test_recoveries_and_moves.py`.
