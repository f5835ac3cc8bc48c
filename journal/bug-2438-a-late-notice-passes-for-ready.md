# Bug 2438: a rollback went back to a version that was never ready, if its notice came late

**Found by** the simulator, when other changes shifted the history of `system` seed 120. It was not staged on real processes.

**Cause.** Instances with no listed version speak only for the current version, so an earlier one keeps the verdict that it had. A notice that came after its successor's had none, and passed for ready.

**Fix.** Such a notice is marked as never ready if the current version is, and those instances have not been ready since its date. [Bug 2521's fix](bug-2521-late-notice-after-a-recovery.md) adds to this.

**Test.** `test_a_version_that_was_never_ready_is_passed_over_whenever_its_notice_comes` in `tests/gate/deploys/test_rollouts.py`, and the seed.

**Cost.** One comparison for each notice. Not timed.

**The checker.** Seed 0 of `discovery` failed in the same run, and there the checker was wrong. A version's only sample came three seconds before its pod was listed. The gate counts that, and the checker took the version for unheard.
So it did in `system` seed 1005492, where the samples were taken while their instance was listed, and its removal overtook them.
It now leaves both cases open, as it does for other samples of unlisted pods. So it is looser by that much.
