# Bug 5640: a host that had just joined cleared a version that was failing

**Found by** the simulator, in CI: seed 0 of `test_three_members_decide_without_the_newcomer_and_moved_machines_heal`. It was not run against 0.10.0, but the code at fault is in that release.

**How it showed.** A service lists only its `hosts`. Its one host was failing on v2, and was swapped for a new one less than 5 s before the notice of v3. The new host sent one sample of `latency_ms` before that notice. When v3 failed too, the rollback went to v2, and not to v1. With no sample from the new host, or with one of `error_rate`, it went to v1.

**Cause.** `had_spoken` counted the samples of any signal. So the new host was among those that were there at the notice, and took the place of the failing host that it replaced. Nobody then spoke against v2.

**Fix.** A host without an instance's name, which joined less than 5 s before the notice, has spoken only if it sent a sample that is judged. [The rule](the-true-rollback-or-none.md) that such a host does not alone show the old version well was already there. Changing the seed would have made CI pass and left the wrong rollback in.

**Test.** `test_a_host_that_came_just_before_the_next_notice_does_not_clear_a_version_that_was_failing` in `tests/gate/deploys/test_newcomers.py`. Its first draft passed without the fix. The small case came from printing the cohort in the simulator's run and copying its order of events.

**Not covered.** No tester has tried to break this fix.
