# Bug 429: a second rollback kind on a healthy condition cleared a failing version

**Found by** a model-run tester of rollbacks.

**How it showed.** v2 failed on all three pods, and two were replaced just before v3. With a shadow rollback kind on healthy latency, the
real rollback went to v2.

**Cause.** The instances that speak of a version were chosen once, by their standings on all conditions together. Failing on errors and well
on latency read as disagreement, so the new pods counted.

**The fix.** `Judge._speakers` chooses them for each condition by itself.

**Test.** `tests/gate/deploys/test_several_rollback_kinds.py`.

**Cost.** With several such conditions, the choice is made once for each. Not timed.

**Not checked.** `Verdict.calm_to` still pools the conditions, so healthy latency may count as proof that a version which had failed is well.
