# Bug 2361: after the upgrade, a scale that 0.8.0 made was not undone if another action followed it

**Found by** a model-run tester, on a real control plane. Under 0.8.0 a ladder scaled from 4 to 7 and then 12. After the upgrade both undos read `done`, and it stayed at 9. With a `restart` as the second step, the undo failed.

**Cause.** For a step of 0.8.0, the undo read the object's note, which any later action replaces. And an undo that 0.8.0 had decided did not say that it was one, so it subtracted its whole `by`.

**A failed attempt** had the executor fetch the action's note from the history. Its unit tests passed, and the real upgrade failed: 0.8.0 logs no note for an action that is done.

**Fix.** An undo carries its action's id and parameters, and the upgrade adds them to an unfinished one. The note counts only for the action that wrote it. Any other step is taken to be whole,
if `managedFields` shows that nobody else has set the count, and the count is short of the step's bound. Otherwise its size is unknown, so the undo fails and pages.

**Test.** `tests/actuators/kubernetes/test_undoing_scales.py`.

**Cost.** No further request. Not timed.
