# Bug 2324: a drain and a `delete_pod` wait for each other

Open, and new since 0.8.0. Found by a model-run tester.

A workload has two ready pods. One's node is drained just as the other is to be deleted.
In `actuators/kubernetes/owners.py`, the drain does not rely on the doomed pod, and the `delete_pod` does not rely on the drained node. Only drains take turns, so neither ever evicts. Both page after 60 s.

On real processes, all four workloads stuck in each of two runs. With 8 s between the symptoms, none did. Test: `tests/known_bugs/test_evictions_that_wait.py`.
