# 237. The checks cannot see missed actions, retractions or labelled series

The manual and the tests' history admitted it. **Open.** [The review of the checks](review-of-changed-checks.md) says what was tightened, what became looser, and why a missed action does not yet fail a run.

**Tests.** `tests/known_bugs/test_checks.py`, expected to fail.
