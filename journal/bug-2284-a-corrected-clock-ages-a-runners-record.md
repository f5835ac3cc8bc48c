# Bug 2284: a runner with an empty folder and a corrected clock runs a command twice

**Found by** a model-run tester. [Bug 2012's fix](bug-2012-a-runner-with-an-empty-folder.md) is incomplete.
A runner died before its 202 left, and came back with an empty folder and a clock five minutes behind. The action rightly became `unknown`.
The clock was corrected and the runner restarted, and the command then ran again. With a right clock it stays `unknown`.

**Cause.** At each start, `runner/store.py` takes its record's age from the wall clock. So `remembers_s` grew by the correction, and the executor believed the `void`.

**Fix.** The age is by the monotonic clock, and starts again when the host has booted.

**Test.** `tests/runner/test_lost_record.py`.

**Cost.** An attempt that was lost in a crash of the runner's host pages as `unknown`, and is not tried again.
