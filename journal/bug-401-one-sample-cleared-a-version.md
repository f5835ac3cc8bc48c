# Bug 401: one healthy sample of each successor cleared a failing version

**Found by** a model-run tester of the verdicts on versions, as a lead.

**How it showed.** v2's failing pods were removed. Their successors joined in a second patch, and sent one healthy sample and then errors.
When v3 failed, it was rolled back to v2.

**Cause.** Those that a new instance had replaced spoke in its place only if it had sent no healthy sample at all.

**The fix.** They speak until it has had as many as make a run. They also speak beside others that are all failing, as they did beside
others that were all well.

**Tests.** `test_successors_of_failing_instances_clear_their_version_only_by_a_healthy_run` in `tests/gate/deploys/test_version_cohorts.py`.
The test after it is for the same tester's next lead: two of three failing pods gave way to unready ones. That led to no rollback, or to
one to the failing version if it had once been healthy.

**Cost.** None in formats. Not timed.
