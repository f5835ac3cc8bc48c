# 2213. `inventory accept` removes more than the loss that it names

Found by a model-run tester, on real processes. **Open.**

Under Prometheus discovery, the job of a service `db` is missing for now, so `db` is kept for ten minutes, and `keep` blocks the drain of its only host. Meanwhile 12 hosts are really retired. The page says "12 of 40 hosts", and `inventory accept NAME` says "Removed 12 of 40 hosts". It removes `db` too, and its only host is drained.

**Cause.** `discovery/follower.py:110` patches to the bare list. The loss's words and name leave out what had already `passed` (`discovery/guard.py`, `admit`), and the patch does not.

**Runs.** 2 of 2 (one on 0.8.0), with a mock of the list. With no acceptance, `db` stayed and nothing was drained.

**Test.** `tests/known_bugs/test_partial_lists_and_quotas.py`, which is expected to fail.
