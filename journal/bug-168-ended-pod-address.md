# Bug 168: an ended pod took its address back

**Found by** the model-run tester of users' reports.

**How it showed.** Another service's failing pods reused the addresses. After an edit of an annotation, their errors counted for a healthy release, which was rolled back.

**Cause.** A pod that waits for its successor kept its aliases, and a patch of the whole service claimed them again.

**Fix.** It has none. Giving up only those that a listed pod has would not do: a Job's pod may get the address too.

**Tests.** `test_a_pod_that_has_ended_has_no_address` in `tests/discovery/test_what_is_a_deploy.py`. The case passes on a real control plane.

**Cost.** Samples that name an ended pod only by address stop counting for it up to 20 s sooner. Nothing was timed.
