# Bug 489: a worker's executor called the target after a restore's stop

**Found by** a model-run tester of the clients' record.

**How it showed.** Workers ran on while the members were restored. Until their supervisors restarted them, 0.5 to 1 s later, their executors made 20 `settle` calls about actions that the log had lost.

**Cause.** The permit compared indexes only. The view's was from the lost history, and so ahead of the restored head and its stop.

**Fix.** At a head of another generation the view starts over, and drops any answer that was on its way. The gate then lists all its actions, which ends the lost ones.

**Test.** `test_a_view_of_entries_that_a_restore_has_lost_allows_nothing`.

**Cost.** One whole listing for each executor and generation.
