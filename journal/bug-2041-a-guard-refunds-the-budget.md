# Bug 2041: a guard refunds the budget

**Found by** a model-run tester, on real processes.

**How it showed.** With "only if the node is up" on a reboot, six nodes were rebooted in 8 s under a budget of one.

**Cause.** A symptom counted as gone when any premise was false. Only outcomes went by the `firing` premises.

**Fix.** `evidence/symptom.py` is the one definition, for budgets, vetoes, aborts, dismissals, outcomes and the look back after a retraction. The checker has its own. The same mistake let a guard that had never reported hide a true recovery, and a false one hide the page `no better`.
Requiring every `firing` premise to clear was rejected unmeasured: a remedy that ends one of two would keep its place for ever. So a guard must be written with `is: clear`.

**Test.** `tests/gate/actions/test_guards.py`. Seven of its eight failed before.

**Cost.** A guard that turns false no longer aborts a running action. Not timed beside 0.8.0.
