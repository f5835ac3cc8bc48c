# 236. An actuator URL's path is logged, a revoked token reads metrics in a minority, and an unknown name is taken at its word

The manual and the journal admitted them. **Open.** All three were reproduced, and no fix was tried.

The path is also how the gate tells one actuator from another. A machine that is cut off cannot know of a revocation, and [must still give metrics](bug-214-metrics-need-quorum.md).
A newcomer must get in before any list names it.

**Tests.** `tests/known_bugs/test_operations.py`, expected to fail.
