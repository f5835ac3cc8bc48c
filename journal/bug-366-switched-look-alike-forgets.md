# Bug 366: a look-alike that was switched to a fact that had spoken forgot a running test

**Found by** the model-run tester of runs and recoveries. The host was drained at the edit.

**Cause.** The old fact's doubts were dropped if the new series had any fact, under whatever labels. And where two facts became one, the second's doubts overwrote the first's.

**Fix.** `facts.inherited` merges them variant by variant. A doubt is left out only if the same labels have spoken under the new name since they last did under the old, or hold there too.

**Tests.** Those on switched and merged look-alikes in `tests/evidence/facts/test_fact_successors.py`. `switched_fact_forgets_running_test` passes.

**Cost.** None in formats. Not timed.
