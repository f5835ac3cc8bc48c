# Bug 342: a release under a throttle was lent the surge of its scaled-up size

Found by a model-run tester of orders, rules and effects, on a real control plane.

## How it showed

A workload was throttled at 3 pods and then scaled to 120. After one release it had 33 pods, and nothing paged.

## Cause

The loan allowed the controller's whole surge, which is a share of the replicas that are asked for.

## Fix

`Demand.owed` scales the surge by the recorded size over the size asked for, rounding up.

## Test

`test_a_release_is_lent_the_surge_of_the_size_that_was_throttled` in `tests/actuators/kubernetes/test_throttles.py`.

## Cost

A `maxSurge` that is a number is scaled down too, to at least one pod. Time was not measured.
