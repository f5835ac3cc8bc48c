# Bug 1090: the checker overlooks a replaced pod whose samples all came late

**Found by** the simulator, on `system` seed 3003937, which fails with `ONLY_LOOK_ALIKES`.

**The gate is right.** The only pod of v0 sent three bad samples (19 to 21), which the patch that removed it (14) overtook. The next pod was silent, and the third sent two bad samples and no healthy one.
A pod that leaves while firing counts against its successor until that has three samples, and patches and samples may come in any order. So v0 was failing, and is no better than v38.

**Cause.** The checker's `_with_stand_ins` takes only pods with a sample that arrived while they were listed. So it never asks `_fired_by_late_samples` of the first pod.

**Fix.** It also takes a pod that fired by late samples alone.

**Test.** The seed has since taken another course, so `tests/check/test_heirs_in_verdicts.py` scripts it. With healthy late samples, the same verdict is still caught.
The first scripts passed without the fix, because a service that has just shrunk is read in more ways.
