# Bug 2061: `delete_pod` took a last ready pod, a protected one, or a later one

**Found by** a model-run tester, on a real control plane. Three ready pods with one symptom all went within seconds. A pod that was labelled during a wait went, and so did a StatefulSet's healthy successor.

**Cause.** Each verb had its own checks. This one made few, and made them once. It first read the pod's UID at execution.

**Fix.** All verbs evict through [one guard](one-guard-for-evictions.md). An action carries the time of its decision, and takes only a pod that is older.

**Test.** `tests/actuators/kubernetes/test_own_objects.py`, and `test_interleavings.py`.

**Cost.** See the guard's entry. The only ready pod of a workload is no longer deleted, even at a person's request.

**A variant** outlasted that fix: a pod that came after the last bad sample, but before the decision. An action for an item now carries that sample's time, and fails for a pod that is no older.
A successor that is sick too goes for its own samples. The test is in `tests/actuators/kubernetes/test_delete_pod.py`. It costs one number in each action, and was not timed.
A series that stays bad under the pod's name, such as a rate over minutes, still counts against the successor.
