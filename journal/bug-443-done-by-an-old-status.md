# Bug 443: a StatefulSet's rollback was called done while its last pod was starting

**Found by** CI, where a test of rollbacks failed once. The API server's audit log showed the mark `done` beside a status with one of two replicas updated.

**Cause.** The status was read first, and counted the last bad pod as available. The pods were listed a moment later, when that one had gone.

**Fix.** Once no pod is left to replace, the pods themselves must all serve.

**Test.** `test_a_status_that_is_older_than_the_pods_does_not_end_the_rollback` in `tests/actuators/kubernetes/test_statefulsets.py`.

**Cost.** One more list of the workload's pods, at the rollback's end. Not timed.
