# 109. Snapshots of five whole machines that are put back lose a stop and repeat a rollback

Found by a model-run tester of suspected losses, after the manual had admitted it. **Open.**

**Why no member can tell.** Take two histories. In one, the machines lose power at T1 and start at T2. In the other they are snapshotted at T1, run on, and are put back at T2.
Every bit that a member can read at T2 is the same in both, and the first must go on with no person. So only something outside can tell: a worker, a client, the archive or the target. A cluster of five
with a webhook has none that it can ask, since the lost actions' ids held a random value that went with them.

**What is left to try.** A page whenever the whole log has been away for long, which names the gap. And a new generation when a worker or the archive has seen more than the log holds.

**Test.** `tests/known_bugs/test_operations.py`, expected to fail.
