# Bug 2392: a drill stops its original

**Found by** a model-run tester, on real processes.

**How grave.** Medium to high: plain use stops production, with a page. Regression, from the fix of 2131.

**Promise.** O13 and O14: a drill does its original no harm. docs/recovery.md asks only for "another actuator".

**Trigger.** A backup is recovered at other addresses, given another `actuator`, and resumed. A named actuator is unchanged. Its one kind needs approval, and was never decided. The original stops all actions, and leaves a faulty host undrained. Neither `recover` nor `resume` warns of it.

**Cause.** `_rivals_in` (`executor/former_members.py:46`) counts every kind that is not in shadow, whether or not it has acted or can act unasked. Nobody is asked whether this is a drill.

**Runs.** It failed as described, and with one unchanged actuator and every kind in `approve`. It passes with no named actuator, and on 0.8.0.

**Test.** `tests/known_bugs/test_scales_drills_and_hotfixes.py`.
