# Bug 912: one unit's samples end another's veto

**Found by** the checker's author, while mirroring the rules of [bug 882](bug-882-others-series.md).

**Cause.** A veto also ended when the whole target's premises went. For an undo that takes only one other unit's failure. For an action it took only the health of the rest, once the item's instances had left.

**Fix.** The veto of an item's undo ends only when that item fails again. A target shows no recovery while one of its items is unknown.

Its test showed one more fault. The series of an item that returns starts clear, so a first *bad* sample ended its veto, and ran its undo. The veto now needs a whole healthy run, and the undo waits while such a bad run is under way.

**Test.** `tests/runbooks/test_own_series.py`. **Cost.** None that matters.
