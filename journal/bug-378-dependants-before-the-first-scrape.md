# Bug 378: a bad deploy is excused if its dependants are heard first (open)

**Found by** the model-run tester of causes and rules, on real processes.

**How it showed.** A bad deploy broke three dependants at once, and its new pods were first scraped 4 s later. A healthy dependency that they
all shared was blamed and paged, and no rollback came in 30 s. With the pods scraped at once, and on 0.6.0, it is rolled back.

**Cause.** `_own_failure` takes the service to have been well just before its first bad sample, though its new pods were never seen
well. So the dependants seem to have failed first, and count as witnesses.

**Not fixed.** `test_378_*` in `tests/known_bugs/test_witnesses.py` shows it.
