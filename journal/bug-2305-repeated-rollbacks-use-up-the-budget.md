# Bug 2305: repeated rollbacks of one service used up the budget

**Found by** `tests/formats/test_0_4_0_killed.py`, which began to fail.

**How it showed.** One service was rolled back several times, each from a new deploy of the same version. That filled `rollback_budget`, and another service's rollback was blocked.

**Cause.** The fix that gave each repeat a place in a timed budget compared only kinds and parameters, and these rollbacks had the same `from` and `to`.

**Fix.** A rollback is never a repeat, in `TargetState.deeds` and in the checker.

**Test.** `test_rollbacks_of_one_version_that_keeps_coming_back_take_one_place`.

**Cost.** Not timed. As in 0.8.0, only `rate` and `hold_down` bound one service's rollbacks.
