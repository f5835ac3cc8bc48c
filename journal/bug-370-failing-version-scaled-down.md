# Bug 370: a rollback went to a failing version that was scaled down to one pod

**Found by** a model-run tester of the verdicts on versions.

**How it showed.** v2 failed on three pods, and two were removed. v3 failed, and was rolled back to v2.

**Cause.** That of bug 358: the pods of the version before made the service seem three wide, so one failing pod was too few.

**The fix.** That of bug 358.

**Tests.** In `tests/gate/deploys/test_version_cohorts.py`: `test_a_failing_version_is_passed_over_though_it_was_scaled_down_to_one`.

**Cost.** None beyond that fix.
