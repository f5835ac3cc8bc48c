# Bug 2342: one item's added step counts for another

**Found by** a model-run tester, on real processes. It is open, and a regression since 0.8.0.

**How it showed.** In mid-episode an edit put `evict` before a GPU's steps and `power_off` after them. A person cancelled GPU 0's `evict`. Once GPU 1 of the same host had climbed the new ladder's first two steps, GPU 0 was powered off. So the fix of bug 2304 is incomplete.

**Cause.** `Standings._skipped` builds `followed` from the trials of all items, with no `overlap`.

**Fix.** Only the trials of items that overlap count.

**Test.** `tests/runbooks/test_steps_after_orders.py`.

**Cost.** None.
