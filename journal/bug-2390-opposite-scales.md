# Bug 2390: two scales in opposite directions leave the wrong count

**Found by** a model-run tester, on real processes.

**How grave.** Medium. Regression: 0.8.0 ends at the right count.

**Promise.** An undo takes back what its action did (docs/kubernetes.md).

**Trigger.** One kind scales from 6 to 4, and another from 4 to 6. Both are undone, in either order. Both undos are `done`, nothing is in force, nothing pages, and the workload stays at 4.

**Cause.** `Step.left_at` (`actuators/kubernetes/steps.py:28`) takes the other step for a count that someone put back. `steps.remove` (line 64) takes the earlier, opposite step for one that lies on top, and shifts it.

**Runs.** On a real control plane it failed in both orders. It passes if the scales do not overlap, and on 0.8.0.

**Test.** `tests/known_bugs/test_scales_drills_and_hotfixes.py`.
