# Bug 2063: `scale` started a stopped workload, and blocked the next apply

**Found by** a model-run tester, on a real control plane. A person's `replicas: 0` became 2, and a server-side apply got 409.

**Cause.** 0 was a count like any other, and Galewatch stayed the manager of the field that it had set.

**Fix.** 0 is refused. A second write leaves the field with no manager, and is tried again after a passing error. A stop between the two writes can still leave the field with Galewatch.

**Test.** `tests/actuators/kubernetes/test_verbs.py`: `test_the_deployer_can_apply_its_own_replicas_after_a_scale`. The scales of `test_interleavings.py` meet stopped workloads.

**Cost.** One more write. [The guard's entry](one-guard-for-evictions.md) has the times.
