# Bug 2064: a throttle in a surge recorded a workload's old size

**Found by** a model-run tester, on a real control plane. It found 31 pods and recorded `web=2`, so the fix's rollout got no pod.

**Cause.** The limit came from the pods, and the sizes from controllers' statuses, which lag. An earlier commit had made a test wait that out.

**Fix.** Both come from the same list of pods, and the test's wait is gone. That alone failed on a real control plane, with a limit of 125 and `web=37`.
So pods are also counted before each loan, and the throttle counts again if pods got in before its quota was enforced.

**Test.** `tests/actuators/kubernetes/test_own_objects.py`: `test_a_throttle_records_the_pods_that_a_status_has_yet_to_count`, and the two after it.

**Cost.** Four more lists before a loan. Not timed.
