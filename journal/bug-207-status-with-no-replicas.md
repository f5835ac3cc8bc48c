# 207. Status exits with 0 when no replica runs

Found by a model-run tester of the clients, who paused the replicas on all five machines.

**Cause.** The command asked only whether the overview answered.

**Fix.** The overview has `cannot_decide`, which says why when the replicas of fewer than two zones vote, or the gate has halted. `status` prints it and exits with 1, and the console shows it.

**Test.** `tests/operations/test_console_truth.py::test_with_no_replicas_the_console_and_status_say_that_nothing_can_be_decided`. The script passes.

**Cost.** One more field in the overview. Not timed.
