# Bug 2434: a move does not copy its own note of what has expired

**Found by** a model-run tester, on real processes.

**How it showed.** A cluster was backed up, retention deleted the log's start, and the archive was moved and deleted. After a recovery from that backup, the new archive was set again.
The move did not end, `archive_failing` called an expired segment lost, and `/v1/log` with no `from` got 503. That was one run, on S3 and with hurried clocks. Five repeats could not be staged on a crowded host.
It passed with the move before the expiry.

**Cause.** `Archiver._gather` copies only earlier generations' notes of deletion. The new archive gets this generation's at the next expiry.
It is the half of [bug 2366](bug-2366-a-move-after-a-recovery-never-ends.md) that its fix left.

**Fix.** A move copies its own generation's note too. At its end it raises that to all that has expired, which covers inherited segments that were neither deleted nor copied.

**Test.** `tests/log/archive/test_any_order.py`, by the step `recover_from_before_a_move`.

**Cost.** A few small reads, and at most two writes, for each move.
