# Bug 448: a stop on full disks leaves a blocking call running

**Found by** a model-run tester, on real processes.

**How it showed.** With all disks full, a stop was acknowledged. A webhook whose `execute` was still open got no abort in 40 s, and got one 0.8 s after there was room.

**Cause.** `Executor._next` logs a claim to settle before it aborts an open call, and a full log takes only stops and marks.

**Fix.** Not yet fixed.

**Test.** `test_448_a_stop_on_full_disks_aborts_a_blocking_call`, in `tests/known_bugs/test_stops_and_budgets.py`, is expected to fail.
