# Bug 5021: a retry outlived `resolve done`

**Found by** a model-run tester, on real processes. A drain failed part way, and its retry waited behind a hold-down. The person finished it by hand and resolved it as done. The agent then drained the host again. A ladder's power cycle was repeated in the same way.

**Cause.** A retry lapsed only with its symptom. Nothing asked whether its action was still a failure.

**Options.** Making `Retries._lasts` ask that is not enough: a step that failed keeps the outcome `did_not_help` after it is resolved, so it still looks like a failure. The test also showed that a retry which had been decided, and awaited approval, ran as well.

**Fix.** `resolve done` ends the action's retry, and cancels the retry's own action if that is still pending. One that [has started](bug-5480-a-claimed-retry-outlives-a-resolve.md) runs its course, as does one that a person has made theirs. After `resolve failed` the retry stands. The checker ends a retry at the same order.

**Test.** `test_a_retry_ends_when_its_action_is_resolved_as_done`, for a drain and for a step, each held back and awaiting approval.

**Cost.** One look through the target's retries at a `resolve`. Not timed.
