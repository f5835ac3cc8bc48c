# Bug 2087: after a restart, a slow bucket held back every action

**Found by** a model-run tester. The bucket answered each call in 4 s, just within each call's deadline.

**Cause.** A new leader takes no claim until it has compared the log with the archive's newest sighting. Finding that takes seven calls, and they had no common deadline.

**Fix.** They get 8 s together, and then the archive is left to its lookout, as a dead one is. A deadline alone would have let restored snapshots act ahead of the check whenever calls take over 1.1 s. So the first sighting is read too, in one call. Except in write-once storage it is the newest.

**Test.** `tests/log/archive/test_start_check.py`, in virtual time.

**Cost.** One more read at each start. With slow write-once storage, an action can get ahead of the discovery that snapshots were put back.
