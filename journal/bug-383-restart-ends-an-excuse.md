# Bug 383: a restart of all five machines rolled back an excused deploy

**Found by** the model-run tester of causes and rules, on real processes.

**How it showed.** A dependency's errors rose from 0.1% to 1.8%, under both thresholds, and its dependant's deploy was excused. After a restart
of the cluster it was rolled back. 0.6.0 does the same. With no restart, or with errors of 4%, the excuse stood.

**Cause.** No summary outlives a restart of every worker, and the new ones took any level under `clears` for usual. So they saw the dependency healthy.
A single worker that restarted had the same fault for a few samples: it grafted a peer's baseline, and kept its own verdicts on the newest samples.

**Fix.** A summary that begins in the middle of a series records until when it was blind. For errors that began before that, a level that could
be elevated at all (over 1% by default) is also read as a failure. An excuse ends only if both readings end it, and a yes waits if the second would
name a cause. A graft prefers the less blind baseline, and judges the newest samples again by it.

**Not chosen.** Summaries on disk would not survive an upgrade or a recovery. Rereading the log has no bound, since an excuse lasts an hour. Neither was built.
Reading the whole fleet warily as the yardstick made a failing dependency seem common, and cleared it.

**Tests.** `tests/replica/test_restarts.py`. It replaces an expected failure that asked a worker with no past to name the dependency, which it cannot know.
On five real machines the excuse and its page stood for 30 s after the restart, and the rollback came 6.9 s after the dependency's errors fell (load average about 90).

**Cost.** A bad deploy that fails across a restart of every worker, beside a dependency whose errors are always 1% to 2%, is paged and not rolled back.
A summary has 8 more bytes, and such a survey is made twice.
