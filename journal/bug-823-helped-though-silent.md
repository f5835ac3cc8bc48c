# Bug 823: a target that recovered and then fell silent was judged as helped

**Found by** the checker, on random policies. It was in no release.

**Cause.** Only kinds with `settles_s`, ladders or items kept their watch after a recovery, and a need with no watch hears of no silence.

**Fix.** Every kind keeps it until its action must have been judged.

**Test.** `tests/runbooks/test_outcomes.py::test_that_holds_with_no_settles_s_too`.

**Cost.** None that a race on a recorded storm showed.
