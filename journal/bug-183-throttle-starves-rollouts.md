# Bug 183: a throttle starved rollouts

Found by a model-run tester of Kubernetes, discovery and paging.

## How it showed

A `Recreate` Deployment got 1 of 3 pods back, a DaemonSet with `maxSurge` never began, and no rollout got room while the
unthrottle awaited approval.

## Cause

A size was the pods that a workload had at that moment. DaemonSets were not read. Any unfinished action made its target
too busy to tend.

## Fix

`demands.py` counts the pods that a rollout has stopped, and reads DaemonSets. Only a claimed action makes a target
busy. A controller that was refused backs off, so a busy tenant usually takes a loan before it tries again. Once that
has happened, it is woken by an annotation as soon as the room is there.

## Test

`tests/actuators/kubernetes/test_throttles.py`, and
`tests/executor/test_permits.py::test_an_action_is_tended_until_its_undo_is_claimed`.

## Cost

`rbac.yaml` adds `list` on DaemonSets, and `update` on those and on ReplicaSets. Without them, DaemonSets get no room
and Deployments are not woken. Time was not measured.
