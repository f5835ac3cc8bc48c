# Bug 5014: an action was undone with no recovery

**Found by** model-run testers of 0.10.0, on real processes. Each way in had been admitted somewhere in the manual or the journal as a limit.

## After an edit to another sort of signal

A host was drained for its daemons' errors. An edit pointed the condition at a signal of hosts, with a series for each disk. The bad disk had hung and sent no such series, so the good disk's run undrained the host.

**Cause.** `with_debts` cannot map an instance's series to a host's, and let any new series pay the debt. The refusal of bug 3261 covered only an edit of the signal's own `of`.

**Fix.** `_regrouped_kinds` refuses both edits while an action or a veto awaits that recovery. It finds a condition's predecessors as the evidence does, so a new name for the condition changes nothing. A debt that no series can pay was not built: it would leave the host unknown until a retraction, where the refusal tells the person at once.

**Test.** `test_a_condition_reads_no_other_sort_of_signal_while_an_action_awaits_its_recovery`. **Cost.** Undo the action, or release the veto, before such an edit.
