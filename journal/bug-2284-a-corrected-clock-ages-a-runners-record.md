# Bug 2284: a runner with an empty folder and a corrected clock runs a command twice

**Found by** a model-run tester. [Bug 2012's fix](bug-2012-a-runner-with-an-empty-folder.md) is incomplete.
A runner died before its 202 left, and came back with an empty folder and a clock five minutes behind. The action rightly became `unknown`.
The clock was corrected and the runner restarted, and the command then ran again. With a right clock it stays `unknown`.

**Cause.** At each start, `runner/store.py` takes its record's age from the wall clock. So `remembers_s` grew by the correction, and the executor believed the `void`.

**Fix.** None yet. The record could keep the age that it had when it first voided an attempt, or count only monotonic time.

**Test.** `tests/known_bugs/test_runners_clock.py`.
