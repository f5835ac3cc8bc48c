# Bug 425: a new need takes freed room ahead of older ones

**Found by** a model-run tester, by reading. It was reproduced in process, and not on real programs. **It is open.**

**How it showed.** A budget had room for one again. A need that began just then had its votes first, and the one that had waited stayed blocked. No budget is overdrawn.

**Cause.** `Slots._out_of_turn` looks only at needs that are in a queue.

**Fix.** None was built. A new need would have to be decided as `blocked` by a budget that has room, and the checker would have to allow that.

**Test.** `tests/known_bugs/test_orders.py` shows it.

**Cost.** None.
