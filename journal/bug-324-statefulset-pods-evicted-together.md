# Bug 324: a StatefulSet's rollback had all its broken pods ending at once

Found by a model-run tester of clients and connectors.

## How it showed

With pods that take 12 s to stop, all four were ending together.

## Cause

The next pod was evicted at each settle, whether or not the last had ended.

## Fix

It came with [bug 178's](bug-178-rollback-evicts-one-pod-for-ever.md): the rollback waits for the pod that it has
evicted.

## Test

`tests/actuators/kubernetes/test_statefulsets.py::test_broken_pods_are_evicted_once_each_from_the_highest_and_one_at_a_time`.

## Cost

Such a rollback takes each pod's time to stop. Time was not measured.
