# Bug 2322: a `delete_pod` on a one-pod workload blocks its rollback and its scale

It came from a fix, and was in no release. Found by a model-run tester.

The eviction guard keeps a workload's last ready pod, and `DeletePod.advance` waits for another. If the workload wants one pod, none comes.
A service has one unfinished action at most. So a bad version's rollback is `blocked`, as is the `scale` that would end the wait, even a person's. It pages after 60 s.

`DeletePod.edit` could refuse such a pod, which would page at once and free the service.

On real processes, 0.8.0 both rolls back and scales. So does this release without the `delete_pod`. Test: `tests/known_bugs/test_evictions_that_wait.py`.
**Fix.** `delete_pod` refuses the serving pod of a workload that wants only one, unless a peer stands in for it. That pages at once, and frees the service.

**Test.** `tests/actuators/kubernetes/test_own_objects.py`.

**Cost.** One more search for a peer, for such a workload.
