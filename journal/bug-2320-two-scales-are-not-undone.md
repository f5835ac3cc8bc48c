# Bug 2320: two scales, undone in their own order, leave a workload larger

It came from a fix, and was in no release. Found by a model-run tester.

Two kinds each add 2 replicas: 3, 5, 7. The first one's undo gives 5. The second one's is `done` with "nothing is left to undo", and nothing pages.

`Scale._left_to_undo` never goes below the count that its step found. That count includes the first step, whose undo therefore passes for a person's edit.
An undo could lower the counts of the steps that came after its own.

On real processes it failed twice. 0.8.0 ends at 3, and so does the reverse order. Test: `tests/known_bugs/test_stacked_scales.py`.
**Fix.** An undo moves back the labels of the steps that were made on top of its own.

**Test.** `tests/actuators/kubernetes/test_stacked_scales.py`.

**Cost.** None.
