# Bug 348: a rollout lets a fast creator of pods grow a throttled namespace (open)

Found by a model-run tester of orders, rules and effects, on a real control plane.

## How it showed

Throttled at 8 pods, with a creator at 5 a second, one healthy release left 23 pods, and 17 in a second run. Nothing paged.

## Cause

The limit stays raised for the whole rollout, so the room of each old pod is open to any pod. The next loan comes on top
of that, and a workload's loans are forgotten whenever it gains a pod.

## Fix

None was tried. A quota cannot say whom its room is for. One option is to take each loan back as soon as it is used,
which would leave only the race for the loan itself, and would slow a rollout to one step for each look.

## Test

`tests/known_bugs/test_kubernetes_throttles.py`, which is expected to fail, shows the first cause.

## Cost

None.
