# Bug 828: one unit's healthy samples speak for another

**Found by** the checker, on random policies. **It is open.**

**Cause.** The fold keeps labels only for series that fire or owe a healthy run, so all clear [items](items.md) share one level. A deploy had cleared one unit,
and its undo, which had run before, took another unit's run for the fresh samples that a repeat needs. Likewise a unit that recovers and then vanishes is judged as `helped`.

**The fix** would keep a series' labels for a while after it clears, and list its item for that long. The fold drops them with its `NAMED` flag.

**Test.** `tests/known_bugs/test_clear_items.py` has the second case, as an expected failure.
