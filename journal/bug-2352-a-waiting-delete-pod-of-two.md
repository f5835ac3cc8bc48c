# Bug 2352: with one of two pods unready, a `delete_pod` blocked the rollback

**Found by** a model-run tester, on a real control plane. The action waited for a second ready pod, and so blocked the rollback, or the other `delete_pod`, that would have brought one.

**Cause.** A service has one unfinished action at a time, and only a workload of one replica was spared the wait.

**Fix.** It fails if all the other pods are broken: they were ready once, have restarted, or cannot start a container. It also fails if its eviction is refused while any is broken.
For a pod that is starting or missing it waits two minutes. Never waiting would page whenever all of a service's pods are replaced in turn.

**Test.** `tests/actuators/kubernetes/test_delete_pod.py`. No real kubelet wrote the statuses that it uses.

**Cost.** A list of the workload's pods in each blocked round. Not timed. Each failure pages, and the agent decides again while the symptom lasts, within its `rate` rules.
