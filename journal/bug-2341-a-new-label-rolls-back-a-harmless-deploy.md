# Bug 2341: a new label rolls back a harmless deploy

**Found by** a model-run tester, on real processes. It is open.

**How it showed.** After a harmless deploy, a service gets a label that brings it under a stricter override. It is rolled back to a version that was just as slow. With the label given before the deploy, it is not.

**Cause.** Only a new policy puts verdicts in doubt (`Unasked`). A patch that changes a service's override does not.

**Test.** `tests/known_bugs/test_gaps_in_edits_and_ladders.py`.
