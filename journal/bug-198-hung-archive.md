# Bug 198: a hung archive blocked reads of the newest positions, and the next archive

**Found by** the model-run testers of storage and of suspected losses. The bug's third part, a stalled upload, is the
gateway's.

**How it showed.** Reads of new positions waited 35 s behind reads of a dead bucket. A dead mount kept a new archive
from being used.

**Cause.** Calls to an archive had no deadline, and shared one thread.

**Fix.** Every call has a deadline and a thread that can be left behind. After one is missed, calls to that address fail
at once, while probes look for its return. Moving and gathering are separate tasks.

**Tests.** `tests/log/archive/test_archive_moves.py::test_a_mount_that_hangs_is_a_trouble_and_keeps_nobody_from_a_new_archive`,
which was not run on 0.6.0, where it would hang. Both cases pass: the slowest read of the newest position took 0.03 s.

**Cost.** An archive that needs over 5 s to look up an object, or moves under 256 KiB/s, counts as failing. In the first
seconds of a hang, four readers of old positions can still hold up a gateway's other pages.

**Checked later.** With the deadline taken out, that test hung until it was killed after a minute.
