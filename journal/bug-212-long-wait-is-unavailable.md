# Bug 212: a long wait raised `Unavailable` on a healthy cluster

**Found by** the model-run tester of clients and telemetry.

**How it showed.** `decisions(wait_s=40)` gave up after 70 s.

**Cause.** The HTTP session had a time limit of its own, which ignored the wait.

**The fix.** Only the call's limit holds, which is the patience plus the wait.

**Tests.** `test_a_wait_longer_than_the_patience_is_no_outage`. The case passes.

**Cost.** Not measured.
