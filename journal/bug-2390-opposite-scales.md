# Bug 2390: two scales in opposite directions leave the wrong count

**Found by** a model-run tester, on real processes.

**How grave.** Medium. Regression: 0.8.0 ends at the right count.

**Promise.** An undo takes back what its action did (docs/kubernetes.md).

**Trigger.** One kind scales from 6 to 4, and another from 4 to 6. Both are undone, in either order. Both undos are `done`, nothing is in force, nothing pages, and the workload stays at 4.

**Cause.** `Step.left_at` (`actuators/kubernetes/steps.py:28`) takes the other step for a count that someone put back. `steps.remove` (line 64) takes the earlier, opposite step for one that lies on top, and shifts it.

**Runs.** On a real control plane it failed in both orders. It passes if the scales do not overlap, and on 0.8.0.

**Fix.** Each direction's steps are counted as if the other's had not been made. A count that is set back to where they all began ends them all.
A bound can cut an undo short: after 4 to 7 to 2, the first undo stops at 1. The opposite step then shrinks by as much, so the second ends at 4.

**Test.** `tests/actuators/kubernetes/test_undoing_scales.py`: the seeded test goes both ways, and another tries every order of undos against the bounds. The tester's case passes in both orders.

**Cost.** No further request. Not timed. While steps cancel exactly, a deploy of the original count changes nothing, so both are still undone, and end at that count.
