# Bug 2085: with two members down, `helm upgrade` deleted a third

**Found by** a model-run tester, on a real control plane.

**Cause.** A rollout ignores the disruption budget. In a parallel StatefulSet it waits only for pods of higher numbers.

**Fix.** An admission policy refuses the controller's deletion of a ready member while the StatefulSet has under five ready. The rollout goes on by itself when they are back. Unready members, scaling to zero, preemption and `kubectl delete` pass.

| rejected | why |
|---|---|
| `OnDelete` | `helm upgrade` and `rollout restart` would restart nothing |
| `OrderedReady` | No member is ready alone, and an upgrade cannot change that field |
| `maxUnavailable` | It needs a feature gate |
| Match the controller's user name | It varies: both test control planes run it as `admin`. The policy goes by its request's empty options |

**A wrong guess.** That the policy would work after `helm uninstall` and a second install. On 1.34 it never refused anything in 120 s: the API server does not watch StatefulSets again once the last policy on them has gone. So Helm keeps it.
The throttle's policy has a parameter too, and is kept for the same reason. That one was not seen to fail.

**Test.** `tests/deploy/test_rollout.py`.

**Cost.** Installing needs the right to create admission policies, as `kubernetes.enabled` already did. Two inert objects outlive a release. A member that is down for good holds a rollout up, until it is mended or a person deletes the pods.
