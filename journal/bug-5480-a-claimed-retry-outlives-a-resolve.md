# Bug 5480: a retry that its actuator had turned away ran after `resolve done`

**Found by** a model-run tester of [bug 5021's fix](bug-5021-a-retry-outlives-a-resolve.md), on real processes. A drain failed part way, and the webhook then answered 503. A person asked for a retry, finished the drain by hand, and resolved it as done. The webhook came back and voided the retry's attempt, and the agent sent a second one. A power cycle was repeated in the same way.

**Cause.** The fix took a claimed retry for one that had been sent. But an action stays claimed for as long as its actuator is down, which is just when a person takes over.

**Options.** Leaving the attempt alone and only forbidding the next would need a new lasting field. An abort already means that, and is what a cancel does.

**Fix.** `resolve done` aborts a retry whose target has not said that it started. If the attempt never ran, the action is cancelled. The checker allows such a retry the outcome `unknown`.

**Test.** `test_a_retry_that_was_claimed_and_never_ran_ends_there_too`, for a drain and a step, with three answers of the target.

**Cost.** A retry that had in fact just begun is aborted, fails part way and pages. Nothing was added to a hot path, so nothing was timed.
