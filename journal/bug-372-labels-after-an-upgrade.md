# Bug 372: after an upgrade, a host drained on labelled plain events was never undrained

**Found by** a model-run tester of runs and recoveries. The fix of bug 161 caused it.

**Cause.** The upgrade marked the last seal's rows as having unknown labels, in place of their variant. The events that 0.6.0 had stored since then
took the rows back, and a series that began after the seal was never marked.

**Fix.** `await_labels` marks every plain row once the evidence has been folded again, and leaves its variant alone. The first labelled variant takes
such a row. The mark lapses if the row is still heard with no labels 15 minutes later, since its sender then has none.

**Tests.** `tests/gate/test_labels_after_an_upgrade.py`, whose second case shows the debt left without the mark, and one in `tests/evidence/test_debts.py`.
The tester's script passes with the real 0.6.0.

**Cost.** If several labelled series shared the row, the first to report takes its state. None in formats. Not timed.
