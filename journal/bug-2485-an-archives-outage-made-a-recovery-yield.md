# Bug 2485: an archive's outage made a real recovery yield to the old members

0.10.0 fixed this by [another rule](drills-and-incidents.md). What follows is the state in 0.9.0.

**Found by** a model-run tester of [bug 2445's fix](bug-2445-a-drill-stopped-its-original.md), which caused it. All five members died, and the cluster was recovered elsewhere and resumed. The five returned while the archive was down. The recovered cluster stopped itself, and they drained a host that a person had held in it. With the archive up, they were stopped.

**Cause.** The recovered cluster looks for a gap in their log, and yields if it cannot read. Its binary search began in the middle of the log, which in any long-lived cluster is only in the archive.

**Fix.** The search works back from the head in doubling strides. An entry that cannot be read only steers it towards newer ones. The verdict rests on the two entries around the recovery, and both must be read.

**Test.** `tests/executor/test_drills.py`, `test_members_that_return_are_stopped_...`: 10 of its 30 seeds fail without the fix.

**Cost.** Twice the logarithm of the entries since the recovery, in reads, in place of the logarithm of the whole log. It was not timed.

**What is left.** If those two entries have themselves expired, or are in an archive that is down, the recovered cluster still yields.
