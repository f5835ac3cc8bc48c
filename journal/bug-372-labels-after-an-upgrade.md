# Bug 372: after an upgrade, a host drained on labelled plain events was never undrained

**Found by** a model-run tester of runs and recoveries. The fix of bug 161 caused it.

**Cause.** The upgrade marked the last seal's rows as having unknown labels, in place of their variant. The events that 0.6.0 had stored since then
took the rows back, and a series that began after the seal was never marked.

**Fix.** `await_labels` marks every plain row once the evidence has been folded again, and leaves its variant alone. The first labelled variant takes
such a row. The mark lapses if the row is still heard with no labels 15 minutes later, since its sender then has none.

**Tests.** `tests/gate/upgrade/test_labels_after_an_upgrade.py`, whose second case shows the debt left without the mark, and one in `tests/evidence/test_debts.py`.
The tester's script passes with the real 0.6.0.

**Cost.** None in formats. Not timed.

## Several series in one row

While the first to report still owes the row's debt, each other that may have shared the row starts unknown, and must show a healthy run of its own
(`test_a_healthy_disk_does_not_pay_for_one_that_shared_its_row_under_0_6_0`). 
One that stayed silent until the first had paid was not waited for. Now the hand-over reads the labels of a pooled row's bad samples, and gives each of those series a copy of the row that only it
can take (`galewatch_compat/from_0_6/pooled_debts.py`, `tests/formats/state/test_pooled_debts.py`). If the log does not tell, no labelled series can pay, and a person is paged. That costs up to 2,000 more reads of the log.

## OTLP scopes

0.6.0 did not store them, so the first scope to report took the row. Now, where paying the row's debt would allow the undo of an action that is in force or under way, a scope takes it only
if it reads bad, or between the thresholds as the row last did (`may_inherit` in `native/fold.c`). Tests are in `tests/formats/state/test_pooled_debts.py` and `tests/gate/upgrade/test_labels_after_an_upgrade.py`.

**Cost.** A drained host whose scoped samples are healthy from the first one after the upgrade is left to a person, who is paged `lost`. Not timed: the check runs when a variant first reports.

## Two scopes that both read bad

One fell silent at the upgrade, the other recovered, and the host was undrained. The log is that of one scope that recovers, so now no scope takes a debt on which an undo rests
(`test_a_scope_that_recovers_does_not_pay_for_a_silent_one_that_shared_its_row`). A fact that holds goes only to a scope that says the same (`tests/evidence/facts/test_scopes.py`).

**Cost.** One page and one manual undo for each target that was drained on scoped OTLP samples, at one upgrade from 0.6.0 or earlier.
