# Bug 2425: a stopped workload with an autoscaler is scaled

**Found by** a model-run tester, on real processes. Wrong action, which starts no pod. No page.

**Promise.** docs/kubernetes.md: a `scale` fails if the workload has 0 replicas.

**How it showed.** A person stopped a Deployment that had an autoscaler, and its queue grew. With no `rate` rule, seven scales were `done` in 20 s, and took `maxReplicas` from 4 to 18. Kubernetes leaves such an autoscaler idle.

**Cause.** `actuators/kubernetes/scale.py`, line 73, tests the autoscaler's `maxReplicas` for 0, and not the workload's replicas. It is what the fix of bug 2063 left.

**Runs.** Two runs of two on a real control plane. With no autoscaler each scale failed. 0.8.0 has it too.

**Fix.** A scale looks at the workload's own replicas too. An undo may still put an idle autoscaler's bound back.

**Test.** `tests/actuators/kubernetes/test_beside_people.py`.

**Cost.** None: the workload was read already.
