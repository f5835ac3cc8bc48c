# Bug 2753: The gate and the checker disagree on an item's outcome, and on an item's need

**Open.** A model-run tester found both in simulated histories (`python -m tests.check.rehearsed SEED SEED FLAG...`). Both repeat, and neither has been traced, so either side may be wrong.

- 5005 `rivals items undos`: the failed action `replay-0-34` has the outcome `unknown`, and the checker allows only `did_not_help`.
- 5030 `rivals holds items labels`: the need for `other` on `h2`, unit `b`, from position 8786, gets no decision in 18 s.

**Test.** `test_2753_*` in `tests/known_bugs/test_untraced_histories.py` is expected to fail.
