# One guard for evictions

**Problem.** Three verbs evicted pods, each after its own checks. Only the drain looked for another ready pod, and it remembered labels for a whole round. Bugs 2061 and 2062 came from that.

**Design.** `actuators/kubernetes/eviction.py` sends every eviction. It reads the owner, the protection and a peer anew for each pod, and the request is conditional on the pod's UID and version.
A `delete_pod` names its pod on the workload before it looks for a peer, as a drain marks its node, so neither relies on a pod that the other is taking.

**Which pod was meant.**

| Option | Verdict |
|---|---|
| Carry the UID from discovery to the action | Not built. An inventory from a file or from Prometheus has no UIDs |
| Take the decision's time from the fence | Only for actions of earlier releases. A fence can be given again at the claim |
| Compare the pod's age with the last bad sample that the arbiter knows | At first rejected, since that time lags. But for an instance it lags by 5 s at most, so it was added for a pod that comes before the decision |
| Store the decision's time, and compare it with the pod's age | Chosen. The API server's `Date` header bounds its clock's error, and a doubt fails the action |

**Cost.** Seconds for one call of the actuator on a real control plane, in three alternating runs at a load average of about 45. It was not timed through a whole cluster.

| Call | 0.8.0 | With the guard |
|---|---|---|
| Drain of 2 pods | 0.18, 0.28, 0.34 | 0.24, 0.32, 0.52 |
| Drain of 40 pods | 2.70, 2.94, 3.96 | 5.79, 7.16, 4.31 |
| Scale of 41 replicas | 0.08, 0.07, 0.09 | 0.10, 0.12, 0.11 |

**Limits.** A label that is put on a workload or a namespace between the guard's reads and its request is missed, since an eviction can be conditional only on its pod.

**Test.** `tests/actuators/kubernetes/test_interleavings.py` has 800 seeded runs with people's edits and lost answers. Both of its properties fail on the earlier actuator.
