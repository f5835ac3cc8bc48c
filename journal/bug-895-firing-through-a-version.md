# Bug 895: a rollback goes to a version through which its condition never stopped firing

**Found by** a model-run engineer, with `python -m tests.check.rehearsed 302 302 labels`. The checker was right, and the rollback was a wrong action.
It needs a rollback on a condition without `reset_by_deploy`, and the default policy has no such rollback.

**Cause.** Times are seconds into the run. A series fires at 59.5, and sends nothing from 66 to 132. v2 runs from 78 to 124, and another series of that host is healthy.
So the condition still fired when v3 came, and `failing_before_deploy` held. But `word_of` took a series with no sample in a version's time for unheard, whatever its state.
The gate found v2 well, and rolled v3 back to it.

**Fix.** Such a series now counts as failing, unless a deploy resets it, a stale marker ended it, or it had been silent for over `unknown_after_s`. It is no sign that the version served.

**Test.** `tests/gate/deploys/test_conditions_without_reset.py`, and the seed in `tests/check/test_random_policies.py`.
Of 115 histories (300 to 334 plain, 300 to 329 `labels`, 300 to 324 `instances`, 330 to 354 `labels holes`), the fix changes the counts of three, and the checker accepts those.
It objected to five before, and to four now: [bug 896](bug-896-a-silent-pod-changes-version.md) and [bug 897](bug-897-untraced-histories.md).

**Cost.** A few comparisons for each silent series in a verdict. It was not measured.
