# Bug 348: a rollout let a fast creator of pods grow a throttled namespace

Found by a model-run tester of orders, rules and effects, on a real control plane.

## How it showed

Throttled at 8 pods, with a creator at 5 a second, one healthy release left 23 pods, and 17 in a second run. Nothing paged.

## Cause

The limit stays raised for the whole rollout, so the room of each old pod was open to any pod. The next loan came on top
of that, and a workload's loans are forgotten whenever it gains a pod.

## Fix

No scope of a quota selects by owner, but a `ValidatingAdmissionPolicy` can read the quota as its parameter. A loan now names its controllers,
and the policy in `rbac.yaml` refuses any other pod above the throttle's own limit. It stands aside when a person has set another limit.

| one release beside that creator, at a load of 45 | before | after |
|---|---|---|
| 8 pods became | 17, 16, 18 | 10, 10, 8 |
| 200 pods became | 308 | 215 |
| The rollout of 8, and of 200 | 7 to 16 s, 26 s | 5 to 6 s, 24 s |
| The slowest look | 0.6 s | 0.6 s |

What is left is the room of old pods that a rollout stops first, which is at most its `maxUnavailable`. That room is within the limit. To keep it, the
policy would have to tell a Job's next pod from growth, and neither it nor a quota can count pods by owner. Admitting each such pod by a look would
leave nothing replaceable under a stop. Later rollouts add nothing, since the namespace is then over its limit.

## What was not chosen

Taking each loan back as soon as it is used needs no policy. It leaves the race for every loan, and slows a rollout to one step for each look.

## Test

`test_no_other_pod_gets_the_room_that_was_lent_nor_that_of_the_pod_that_was_replaced` and `test_a_loan_keeps_no_pod_from_room_that_was_not_lent`
in `tests/actuators/kubernetes/test_throttles.py`.

## Cost

`rbac.yaml` must be applied again, and its policy needs Kubernetes 1.30. Without it a throttle works as before. The agent needs no new right.
