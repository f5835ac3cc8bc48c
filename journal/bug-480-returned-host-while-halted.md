# Bug 480: halted gates missed the healthy run of a vetoed host that left and returned

**Found by** a model-run tester, on real processes. It is what the fix of [451](bug-451-veto-outlives-a-halt.md) left.

**How it showed.** While the gates were halted, a vetoed host was removed, added again, read healthy and failed anew. After `resume` the veto stood, and there was no drain.

**Cause.** Halted gates looked at a veto only when a series moved, and a new series starts clear.

**Fix.** They also look at every veto once a second, which is as often as running gates look at an awaited recovery. That look could be the very thing that gates fail on,
and would then keep out the policy that mends it. So once an entry has been set aside during a halt, they go by moves alone until the `resume`. The veto then errs by standing.

**Tests.** `test_a_healthy_run_of_a_host_that_has_returned_ends_it_while_the_gates_are_halted` and `test_a_look_at_a_veto_that_fails_costs_a_halted_gate_one_entry`.

**Cost.** One reading of each veto's premises a second, only while halted, and a flag in the checkpoint.

**A veto that went unwatched** is looked at once more at the `resume` (`gate/hindsight.py`). It ends if the series' traces show a healthy run since it was cast.
Otherwise, if its symptom is there, `unwatched KIND TARGET` pages. The test is `test_a_veto_that_went_unwatched_in_a_halt_ends_by_a_run_in_the_evidence_or_pages`.
