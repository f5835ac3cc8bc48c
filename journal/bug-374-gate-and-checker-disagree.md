# 374. The gate and the checker disagree on 9 of 240 random policies

**Open, and not traced.** Found by [the model-run review of the checks](review-of-changed-checks.md#failing-seeds), which lists the seeds.

**Test.** `tests/known_bugs/test_checks.py`, expected to fail.
