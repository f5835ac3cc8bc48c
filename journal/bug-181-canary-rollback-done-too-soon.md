# Bug 181: a canary's rollback was done while its bad pods ran

Found by a model-run tester of Kubernetes, discovery and paging.

## How it showed

A StatefulSet of five with `partition: 3` was `done` after 2 s. One canary was still on the bad version 100 s later.

## Cause

It compared `updatedReplicas` with the replicas above the partition. After a rollback, the pods below the partition are
the updated ones.

## Fix

It looks at each pod's revision. A pod that the partition keeps on a bad version blocks the rollback, which pages.

## Test

`tests/actuators/kubernetes/test_statefulsets.py`, the two tests with a partition.

## Cost

No further request, unless a pod below the partition is on another revision. Time was not measured.
