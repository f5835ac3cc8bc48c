# Bug 147: a pending rollback ran after its window, or despite its look-alike

**Found by** the model-run testers of the rules, of the evidence and of Kubernetes.

**Cause.** A pending action was checked against a hand-kept list of conditions, which lacked those two, and its parameters.

**Fix.** It is planned again, by the function that allowed it, at each review and at its claim. A timer cancels it when its window ends.
The deploy then pages, since an action that is still pending no longer counts as its remedy.

**Tests.** The first three in `tests/gate/actions/test_waiting_actions.py`. Both cases pass.

**Cost.** An approval can come too late for a rollback. Not timed.
