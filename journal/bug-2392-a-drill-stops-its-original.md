# Bug 2392: a drill stops its original

**Found by** a model-run tester, on real processes.

**How grave.** Medium to high: plain use stops production, with a page. Regression, from the fix of 2131.

**Promise.** O13 and O14: a drill does its original no harm. docs/recovery.md asks only for "another actuator".

**Trigger.** A backup is recovered at other addresses, given another `actuator`, and resumed. A named actuator is unchanged. Its one kind needs approval, and was never decided. The original stops all actions, and leaves a faulty host undrained. Neither `recover` nor `resume` warns of it.

**Cause.** `_rivals_in` (`executor/former_members.py:46`) counts every kind that is not in shadow, whether or not it has acted or can act unasked. Nobody is asked whether this is a drill.

**Runs.** It failed as described, and with one unchanged actuator and every kind in `approve`. It passes with no named actuator, and on 0.8.0.

**Fix.** Only a `live` kind counts beforehand. Any other counts once a person approves or requests an action through a former actuator, which the gate remembers.

**Rejected.** Waiting for the recovered cluster's first call. The old members may act on the same fault before that, which is bug 2131. So a drill that is resumed with a live kind and the original's actuator still stops the original: its input is that of a real recovery.

**Test.** `tests/executor/test_former_members.py`. The tester's case and its variant pass, and so does that of 2131.

**Cost.** If a real recovery has no live kind, old members are not stopped until its first approval or request. Not timed.
