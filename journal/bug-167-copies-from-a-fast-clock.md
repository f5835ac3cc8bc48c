# Bug 167: with a fast clock, a second copy of the samples made a run

**Found by** the model-run tester of evidence. A host that never had three bad readings in a row was drained.

**Cause.** A sample that is ahead of log time is dated at its arrival, and so was its copy. Only the last four were known again.

**Fix.** A row keeps its four samples' `ts` as sent. A sample that is older than all of them, and from the time when the clock was fast, counts for nothing.

**Tests.** `test_a_second_copy_from_a_fast_clock_makes_no_run`, and the model in `test_model.py`. `fast_clock_replay_makes_a_run` passes.

**Cost.** 40 bytes a row. A clock that was fast for longer than its error, and is put back, looks the same as a copy. It goes unheard until it catches up,
or the series falls silent.
