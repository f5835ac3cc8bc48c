# Bug 194: votes did not come after a change of group, or in a new session

**Found by** the model-run testers of the rules, of the evidence and of wrong actions. Actions came 27 to 39 s late, with a false page.

**Causes.** The gate drops the votes of a group that loses a service, but a worker that has both groups took its vote to stand. And a new session
was told only of needs that have a watch, which an undo lacks until its first vote.

**Fix.** A stance names its group, and is withdrawn when that changes. A session is also told of every need that the arbiter follows.

**Tests.** `tests/replica/test_regrouping.py`, and the last in `tests/gate/test_what_replicas_are_told.py`. Both cases pass.

**Cost.** Not timed.
