# Bug 2340: two edits roll back a harmless deploy

**Found by** a model-run tester, on real processes. It is open.

**How it showed.** Within five minutes of a harmless deploy, one edit declares a signal and its condition, and a second adds a rollback on it. The service is rolled back to a version that was just as slow. Made as one edit, it is not. So the fix of bug 2072 is incomplete.

**Cause.** `Unasked._traced` takes a signal that the last two policies share to have been read while the old version ran. Its empty traces then read as well.

**Test.** `tests/known_bugs/test_gaps_in_edits_and_ladders.py`.
