# Bug 2521: a version that was never ready still passes for ready, if its notice comes after a recovery

**Open.** It is what the fix of [bug 2438](bug-2438-a-late-notice-passes-for-ready.md) left.

**Found by** a model-run tester, on real processes. A rollback to the wrong version.

**Promise.** docs/rollbacks.md: notices may come in any order, and a version whose instances never became ready is passed over.

**How it showed.** Pods with no listed version ceased to be ready, and went on sending healthy samples. They stayed unready on v2, and became ready on v3. Then came the notice of v2, seven seconds late. v3 failed, and was rolled back to v2.

**Cause.** `Deploys.notice` marks a late notice only while the current version has not been ready. The ledger says when such instances ceased to be ready, but not when they became so again.

**Runs.** Two of two, and once on 0.8.0. With the notice in order, or before the pods were ready, the rollback went to v1. `tests/known_bugs/test_late_unready_versions.py` expects the failure.
