# Bug 383: a restart of all five machines rolls back an excused deploy (open)

**Found by** the model-run tester of causes and rules, on real processes.

**How it showed.** A dependency's errors rose from 0.1% to 1.8%, under both thresholds, and its dependant's deploy was excused. After a restart
of the cluster it was rolled back. 0.6.0 does the same. With no restart, or with errors of 4%, the excuse stands.

**Cause.** No summary outlives a restart of every worker. Three new zones may vote, and they take any level under `clears` for usual.

**Not fixed.** `test_383_*` in `tests/known_bugs/test_witnesses.py` shows it.
