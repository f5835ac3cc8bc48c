# Bug 437: a removed job's instances outvote their failing successors (open)

**Found by** a model-run tester of the fixes, twice on real processes. The fix of bug 410 caused it.

**How it showed.** With a job for each colour, blue's job was removed and all of green failed. There was no rollback and no page in 75 s. 0.6.0 rolls back in 3 s.

**Cause.** An instance is shown to be gone only if its own job lists others. A removed job lists none, so its instances stay for ten minutes, and count against a majority.

**Why it is open.** No fix was tried. 410's fix stays, since a wrong rollback after any restart of Prometheus is worse. Left to try: page when only such instances keep a rollback from its majority.

**Test.** `tests/known_bugs/test_prometheus_targets.py`, expected to fail.
