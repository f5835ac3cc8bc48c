# Bug 2521: a version that was never ready passed for ready, if a notice came after a recovery

It is what the fix of [bug 2438](bug-2438-a-late-notice-passes-for-ready.md) left.

**Found by** a model-run tester, on real processes. A rollback to the wrong version.

**Promise.** docs/rollbacks.md: notices may come in any order, and a version whose instances never became ready is passed over.

**How it showed.** Pods with no listed version ceased to be ready, and went on sending healthy samples. They stayed unready on v2, and became ready on v3. Then came the notice of v2, seven seconds late. v3 failed, and was rolled back to v2.

**Cause.** `Deploys.notice` marked a late notice only while the current version had not been ready. The ledger said when such instances ceased to be ready, but not when they became so again.
The same happened if v3's notice was the late one: the recovery was then credited to v2.

**Runs.** Two of two, and once on 0.8.0. With the notice in order, or before the pods were ready, the rollback went to v1.

**Fix.** `Ledger.unready` keeps the last periods in which no more than half of such a service's instances were ready. A replaced version was never ready if one period covers all of its time.
`timeline.with_rollouts` works that out afresh. Removing the special case in `Deploys.notice` caused [bug 2730](bug-2730-stuck-pods-beside-ones-that-serve.md), which says what is still open.

**A failed attempt.** An earlier fix went wrong on seed 110713 of `tests/evidence/histories.py`, whose inventory lags. So if the inventory comes to a version only after it was replaced, the period must last until the inventory leaves it.

**Test.** `tests/gate/deploys/test_unready_versions.py`. On real processes, with either notice late, 0.8.0 went to v2, and the fix to v1 (one run each).

**Cost.** One more field in the ledger, which an earlier release's data lacks, so its periods before the upgrade are not known. The rollback came 1.2 to 1.3 s after the first bad sample, against 1.2 s on 0.8.0 (three runs each).
An inventory that names no versions is taken to be on time. If it shows a version's pods ready only after the next deploy's date, that version is passed over, as it already was with notices in order.

**More seeds.** Before and after, `tests.evidence.histories 2660000 2664000 120` gave the same on each seed: 3,976 right, 14 paged, 10 late, and none wrong or silent.
Of seeds 2700000 to 2799999, 1,100 have unready pods with no version. Each ran with long lags, with short lags and with a hole. None was wrong or silent, and the fix turned one page into the right rollback.
`benchmarks/causes.py --seeds 266001-266006` gave the same on 0.8.0, before, and after this and bugs 2570 and 2410: no innocent deploy of 104 rolled back, 1 guilty of 30 missed, and 18 pages.

**Since 0.10.0,** [one rule for rollbacks](the-true-rollback-or-none.md) covers what was left.
