# Bug 372: after an upgrade, a host drained on labelled plain events was never undrained

**Found by** a model-run tester of runs and recoveries. The fix of bug 161 caused it.

**Cause.** The upgrade marked the last seal's rows as having unknown labels, in place of their variant. The events that 0.6.0 had stored since then
took the rows back, and a series that began after the seal was never marked.

**Fix.** `await_labels` marks every plain row once the evidence has been folded again, and leaves its variant alone. The first labelled variant takes
such a row. The mark lapses if the row is still heard with no labels 15 minutes later, since its sender then has none.

**Tests.** `tests/gate/test_labels_after_an_upgrade.py`, whose second case shows the debt left without the mark, and one in `tests/evidence/test_debts.py`.
The tester's script passes with the real 0.6.0.

**Cost.** None in formats. Not timed.

## Several series in one row

While the first to report still owes the row's debt, each other that may have shared the row starts unknown, and must show a healthy run of its own
(`test_a_healthy_disk_does_not_pay_for_one_that_shared_its_row_under_0_6_0`). **Still open:** one that stays silent until the first has paid is not waited for, as in 0.6.0.
Its labels are in the log, but the hand-over does not read samples' labels. The test is in `tests/known_bugs/test_what_fixes_left.py`.
