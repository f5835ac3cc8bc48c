# Bug 144: renaming a signal counted as a recovery of everything

**Found by** the model-run testers of wrong actions and of evidence. After one edit, budgets were refunded, a last host and a host under test were
drained, a drain was aborted, and a faulty host was undrained.

**Cause.** The new signal got an empty table, and a series starts clear. The old signal's facts, and its dates of last hearing, were dropped.

**Fix.** `evidence/conditions/signal_changes.py`. A condition takes on the [debts](a-debt-of-a-healthy-run.md) and the last signs of life of the one that had its
name or its place in an action. A fact that held an action back is in doubt under its new name until that speaks.

**Tests.** The renames in `tests/evidence/test_debts.py` and `tests/gate/test_recoveries.py`. The five cases that showed it pass.

**Cost.** After such an edit the condition is unknown on every subject until a whole run, and pages `blind` if the new name is never sent. Not timed.
