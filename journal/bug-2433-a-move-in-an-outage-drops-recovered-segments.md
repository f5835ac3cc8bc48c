# Bug 2433: a move ends without the segments that a backup brought back

**Found by** a model-run tester, on real processes.

**How it showed.** Too short a retention was undone by a recovery, and the backup's segments were archived again. The archive was then moved, and the old one had an outage in mid-move.
`archive_moving` turned false everywhere, with no trouble. Once the old archive was deleted, an event that all five machines had given read as expired.
Failed 2 of 2, with hurried clocks, and passed with no outage.

**Cause.** Since [bug 2366](bug-2366-a-move-after-a-recovery-never-ends.md), `Archive.was_deleted` takes a former archive that does not answer for one that lacks the segment.
The move and its last check both go by that, which reopens bug 2004.

**Fix.** The log now says which generation last used each archive (`Archives.used_by`), and a segment that a backup brought back leaves no disk before it does.
A former archive may stay silent only about a segment whose deletion was noted by that generation, or a later one. Otherwise the move waits and pages, and a read gets 503.
A move ends by noting, in its own generation's name, how far it left expired segments behind. So a backup from before that move does not wait for the deleted archive.

**Options.** All were judged on paper.

| option | why not |
|---|---|
| Every former archive must answer | That is bug 2366 |
| A file in the old archive says that segments came back | It cannot be read in the very outage that matters |
| A file in the new archive says that a move has ended | The old one may have been kept, and used again. And 0.8.0's moves left none |

**Test.** `tests/log/archive/test_any_order.py` has two new steps, in four stories and twelve seeds: an outage in mid-move, and a recovery from before a move.
They replace the expected failure, in whose scene the recovered cluster never saw the old archive. Nothing tells that scene from bug 2366's.

**Cost.** One log entry for each archive that a recovered cluster uses, with a field that 0.8.0 passes over. If a used archive is lost for good in mid-move, the move also waits for segments that had expired there.
