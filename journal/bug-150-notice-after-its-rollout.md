# Bug 150: a rollback went to a failing version if the next notice followed its rollout

**Found by** the model-run testers of the evidence and of the record.

**How it showed.** v2 failed on every pod under a hold. v3's patches replaced the pods, and its notice came last. When v3 failed
too, the rollback went to v2.

**Cause.** What was failing was surveyed once, when a notice arrived, among the instances that were listed then. The inventory's
undated notice had the right answer, and the dated one replaced it.

**The fix.** An instance that leaves keeps its trace in the service's ledger, and the verdict is read from the traces at the
notice's date. See [the ledger](a-ledger-of-versions.md).

**Tests.** In `tests/gate/deploys/test_versions.py`: `test_a_notice_that_follows_its_rollout_still_finds_the_old_version_failing` and
`test_the_same_holds_for_instances_with_no_listed_version`.

**Cost.** Its share of [the ledger](a-ledger-of-versions.md)'s cost. This path alone was not timed.

**Across an upgrade from 0.6.0.** 0.6.0 had judged the old version when the inventory named the new one. After the upgrade, the late notice
took that undated deploy's place and was judged afresh, with no trace of the pods that had left. It now inherits what 0.6.0 found of named
pods, unless they began to fire after its date. The last test in `tests/evidence/test_upgraded_timeline.py` holds it. That test starts from
0.6.0's stored notices; the upgrade was not rerun on real processes.
