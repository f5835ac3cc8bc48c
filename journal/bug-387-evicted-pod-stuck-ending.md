# Bug 387: a StatefulSet's rollback was silent while an evicted pod was stuck ending

A lead of a model-run tester, shown on a real control plane.

## How it showed

The rollback ran until its deadline with no `blocked` note, so nobody was paged for ten minutes.

## Cause

Waiting for an evicted pod was never an obstacle, however long it took.

## Fix

It is one once the pod's grace period is over.

## Test

`test_an_evicted_pod_that_outlives_its_grace_period_holds_the_rollback_up` in `tests/actuators/kubernetes/test_statefulsets.py`.

## Cost

None: it makes no new request.
