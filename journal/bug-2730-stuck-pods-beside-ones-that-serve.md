# Bug 2730: a late notice sent a rollback to a version whose pods were stuck

**Found by** a model-run tester of [2521's fix](bug-2521-late-notice-after-a-recovery.md), on real processes. That fix caused it, and it was never released.

**How it showed.** A service had one pod with no listed version. v2's pods stayed unready beside v1's, which served. v2's notice came after v3's, v3 failed, and the rollback went to v2.

**Cause.** The fix replaced 2438's mark on a late notice with periods of unreadiness. Those count all the service's pods, and v1's kept it ready.

**Fix.** The mark is back, beside the periods.

**What is left** of 2521: the same scene, if v2's notice comes only after v3 is ready. Judging any version that had listed pods by those alone was rejected without building it: a canary beside ready pods with no version would then pass for never ready. It needs periods for each version.

**Tests.** `test_a_version_whose_own_pods_were_stuck_is_passed_over` in `tests/gate/deploys/test_unready_versions.py`, which failed without the fix, and `tests/known_bugs/test_late_unready_versions.py`.

**Cost.** One comparison for each notice.
