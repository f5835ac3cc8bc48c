# Bug 913: a rollback goes to a version that had just failed

**Found by** the checker (`100 items unions`).

**Cause.** `bad` ran too briefly to be judged, `good` served, and `bad` came again. That counted as a person's rollback, so its failure was not held against it. When `good` came back and failed, a kind with no
`failing_before_deploy` rolled back to `bad`.

**Fix.** Whether that return was a rollback or a deploy depends on the first verdict, which is unknown. So if it fails within its 15 minutes, it stays in doubt, and a person is paged.
Calling the return a deploy was not chosen: the agent could then revert a real rollback by a person.

**Test.** `tests/evidence/test_releases.py`. **Cost.** None that matters.
