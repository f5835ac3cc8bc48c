# Bug 2702: an actuator that was set again passed for another after a recovery

**Found by** a model-run tester, on real processes. An action ran twice.

**How it showed.** The backup had no `secrets/`, so the operator set the same URL again, as `recover` advises. A drill then aborted its original's drain, and both clusters drained the next host. After a real recovery, old members that returned were never stopped.

**Cause.** Credentials get a new name whenever they are set. The guard against former members compared whole settings, and the code that adopts an action compared only host and path.

**Fix.** `Controls.is_former` compares host and path, for all who ask. Both of the tester's scripts pass.
Keeping the name for an unchanged URL was rejected: when the file is lost, nothing can tell that it is unchanged.

**Test.** `test_credentials_that_are_set_again_make_no_other_actuator` in `tests/executor/test_drills.py`, which failed without the fix.

**Cost.** The log holds no query, so a drill whose actuator differs only in its query or password now counts as sharing it, and stops itself. It needs another path or host. Time was not measured.
