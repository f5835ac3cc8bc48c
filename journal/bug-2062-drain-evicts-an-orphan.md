# Bug 2062: a waiting drain evicted a pod that had lost its owner

**Found by** a model-run tester, on a real control plane. A protected StatefulSet was deleted with `--cascade=orphan`, and the drain took its pod.

**Cause.** Owners were checked only in the first and last rounds.

**Fix.** Each round checks them, and so does the guard. It also keeps a pod whose controller has the `orphan` finalizer, since the reference is removed a moment later.

**Test.** `tests/actuators/kubernetes/test_own_objects.py`: `test_a_waiting_drain_leaves_a_pod_that_has_lost_its_owner`.

**Cost.** No further request.
