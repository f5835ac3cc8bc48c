# Bug 445: `stop --local` on a stalled disk stops nothing

**Found by** a model-run tester, on real processes.

**How it showed.** One machine's file system was frozen, and the other four were well. `galewatch stop --local` waited 10 s and said that no machine was running. No stop reached the log, and 25 later drains ran.

**Cause.** `StopSwitch._stop` writes and syncs the halt note on the supervisor's event loop, before the stop is sent or the executor is ended. The command takes its timeout for a machine that is not running.

**Fix.** Not yet fixed.

**Test.** `test_445_a_local_stop_is_logged_while_the_disk_is_stalled`, in `tests/known_bugs/test_stops_and_budgets.py`, is expected to fail.
