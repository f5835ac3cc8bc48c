# Bug 5014: an action was undone with no recovery

**Found by** model-run testers of 0.10.0, on real processes. Each way in had been admitted somewhere in the manual or the journal as a limit.

## After an edit to another sort of signal

A host was drained for its daemons' errors. An edit pointed the condition at a signal of hosts, with a series for each disk. The bad disk had hung and sent no such series, so the good disk's run undrained the host.

**Cause.** `with_debts` cannot map an instance's series to a host's, and let any new series pay the debt. The refusal of bug 3261 covered only an edit of the signal's own `of`.

**Fix.** `_regrouped_kinds` refuses both edits while an action or a veto awaits that recovery. It finds a condition's predecessors as the evidence does, so a new name for the condition changes nothing. A debt that no series can pay was not built: it would leave the host unknown until a retraction, where the refusal tells the person at once.

**Test.** `test_a_condition_reads_no_other_sort_of_signal_while_an_action_awaits_its_recovery`. **Cost.** Undo the action, or release the veto, before such an edit.

## After a deploy's reset

A route had sent only bad samples, was reset by a deploy, and fell silent. The reset had cancelled its debt, so the clear row was forgotten, and a healthy route undid the action.

**Fix.** Under a condition that an undo awaits, a reset clears the state and leaves the debt. Silence then makes the series unknown, and `lost` pages, also for a listed instance. Keeping every debt was not built: under the default policy, each series whose labels change with a deploy would page.

**Test.** `test_a_series_that_was_reset_and_falls_silent_holds_the_undo_up_and_pages`. **Cost.** Under such a condition, a series that fired and never returns must be retracted. Some stored logs of random policies gain `lost` pages for that reason.

## After a retraction

A host sent three bad samples and no other. Retracting them left the row in the clear state in which every series starts, and heard. That was enough for an undo.

**Fix.** A row that a retraction leaves clear with no whole healthy run is unknown. Requiring a run of every undo was not built: first runs are not announced, so each new host would need a timer.

**Test.** Three cases of `test_a_condition_stands_only_on_a_whole_run` had expected `clear`, and now expect `unknown`.

## When no `up` can vouch for a sum

A recording rule summed a tenant's pods. The noisy pod's exporter failed, the sum fell, and the tenant was unthrottled. The check of targets found none that was down, because it found none at all. The same held for federated series, and for a `match` that `up` does not meet (bug 5228).

**Fix.** While a value is bad, the query also asks whether any series under it matches no `up`. If so, and an undo reads the signal, healthy values count as missing, `lost` pages, and a person retracts the fault or undoes the action. A rule that remote write sends is known by the `:` in its name: its condition clears, its undo waits, and `unsettled under KIND` pages. `doctor` names both sorts beforehand.
The first version held only while some target was down, because the fold looks only at values that carry such labels, and every scene had a target down. The test for bug 5228 showed that, so now each value of such a sum is labelled.
Letting such a sum clear while no target at all is down was not built: a federating server's `up` says nothing of its leaves.

**Tests.** `tests/runbooks/test_sums_over_pods.py`. **Cost.** These undos are no longer automatic. A bad value costs one more read of each summed selector and of `up`. Each value of such a sum takes a step of Python in the fold, as it did before whenever any target was down. A rule with no `:` in its name that the query does not aggregate is taken for a plain series.

## Stored logs

Thirty-four transcripts changed, nearly all only in the words of three pages, or by the `lost` pages above. In one walk of random orders, a release that had found no hold now finds one, probably a veto that a retraction no longer ends. That was not traced.
