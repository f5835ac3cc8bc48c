# Bug 2357: of two items' scales of one kind, only one was undone

**Found by** a model-run tester, on a real control plane. Two queues fell behind and recovered, and the count went 3, 5, 7, 5, 5.

**Cause.** The object kept one step for each kind, so the first undo passed for both.

**Fix.** Each item has its own label. Past 64 labels, those of undone steps are dropped.

**Test.** `tests/actuators/kubernetes/test_undoing_scales.py`.

**Cost.** No further request. Not timed.
