# Bug 497: a labelled series that fired just before the upgrade never recovers

**Found by** a model-run tester, on real processes. The fix of bug 459 caused it.

**How it showed.** Twelve services' labelled error rates rose in the 12 s before the third member of 0.6.0 stopped, and then read healthy for 20 s. None of their bad deploys was rolled back: "the old version is no better".
After 120 s rollbacks work again, and `lost` pages. With no labels, or the same errors 30 s sooner, all were rolled back.

**Cause.** `settle` in `native/table.h` takes `POOLED` from a row that fires, even in the entries that 0.6.0 stored and did not confirm. Those are not under a second's worth, as bug 459's entry says:
0.6.0 confirms only output and seals, and seals may be 30 s apart.

**Fix.** Up to `decides_after` the gate gives plain samples the variants of their labels, which the log has (`Samples.labelled_through`). So each owes its own run.
The log has no scopes. So at `decides_after`, `await_scopes` marks the scraped rows that have begun to owe and have no kinship, which only an earlier release omits.
Neither step has state of its own, so a gate that restarts in between agrees.

**Test.** `tests/gate/upgrade/test_last_entries_before_an_upgrade.py`.

**Cost.** The labels of those entries are decoded and hashed once, which lengthens the hand-over by 2.7 µs of CPU for each labelled plain event (in frames of 1,000 and of 50,000, at a load average near 30).
A scoped series that fires there on a condition that an undo reads, and is healthy from its first sample after the upgrade, still pages `lost`: the log cannot tell it from a healthy neighbour.

**Not chosen.** Marking plain rows again at `decides_after` would let any healthy labelled series pay for them, which is bug 459.
