# Bug 2221: after a recovery, a scale is undone twice

**Found by** a model-run tester, on real processes. **Open.** The agent scaled a Deployment from 4 to 7, a backup was taken, and the undo scaled it back to 4. After `recover` and `resume`, the undo ran again, and left 1 replica. No page names it. A drain in the same scene is not undone again.

**Cause.** `actuators/kubernetes/scale.py` has no `tend`, so `change.py:61` never reports a lost undo, although the workload bears its mark. `executor/forgotten.py:31` lets an action pass over a lost one from before the generation.

**Test.** `tests/known_bugs/test_operators_tools.py`, an expected failure.
