# Bug 178: a StatefulSet's rollback evicted one pod every second

Found by a model-run tester of Kubernetes, discovery and paging.

## How it showed

With `updateStrategy: {type: RollingUpdate}` and one pod unready for a moment, `db-0` was evicted 96 times in 105 s, and
nothing was rolled back.

## Cause

Any unready pod that was not on the restored revision was evicted. Kubernetes makes a pod on `currentRevision` if its
ordinal is below the partition or, with no `rollingUpdate`, below `currentReplicas`. So it came back bad and unready.

## Fix

Only a pod that would come back restored is evicted, highest ordinal first, after the last one has ended, and on
condition that it has not changed. Its name is first noted on the StatefulSet, so no name is evicted twice, whatever the
controller does. A broken pod that eviction cannot help blocks the rollback, which pages.

## Test

`tests/actuators/kubernetes/test_statefulsets.py`, on a real control plane.

## Cost

One more write for each eviction. Time was not measured.
