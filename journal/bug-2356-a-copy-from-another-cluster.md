# Bug 2356: a workload that was copied from another cluster was fenced off

**Found by** a model-run tester, with two control planes. A Deployment kept its name on the way from one to the other. Its rollbacks failed, and after a restart all actions stopped.

**Cause.** [A copy](bug-2016-copied-workload-is-fenced-off.md) was known only by its path. The other Galewatch was younger, so its fences were higher.

**Fix.** A workload, autoscaler or quota is also a copy if its last action is another Galewatch's, and it was made after that action. One of our own that is restored from a backup keeps its fence.

**Test.** `tests/actuators/kubernetes/test_foreign_copies.py`.

**Cost.** No further request, so nothing was timed. A throttle makes its quota, so another Galewatch's quota may pass for a copy. A copy may keep the labels and drop the annotations, so the label `written-by` names the cluster too. Such a copy of an object that 0.8.0 or earlier marked has neither, and cannot be told from one of our own that was restored.
