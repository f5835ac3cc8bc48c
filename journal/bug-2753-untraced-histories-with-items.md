# Bug 2753: The gate and the checker disagree on an item's outcome, and on an item's need

A model-run tester found both in simulated histories (`python -m tests.check.rehearsed SEED SEED FLAG...`). The checker was wrong [in both](teaching-the-checker-the-rules-of-0-10-0.md#the-disputed-histories).

- 5005 `rivals items undos`: the failed action `replay-0-34` has the outcome `unknown`, and the checker allows only `did_not_help`.
- 5030 `rivals holds items labels`: the need for `other` on `h2`, unit `b`, from position 8786, gets no decision in 18 s.

**Test.** `tests/check/test_disputed_histories.py`.
