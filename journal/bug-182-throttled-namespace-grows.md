# Bug 182: a throttled namespace grew

Found by a model-run tester of Kubernetes, discovery and paging, and one of field reports.

## How it showed

Beside a rollout that Pod Security refused, a tenant grew from 3 pods to 44 in 90 s. Another grew by its four pods that
were stuck ending.

## Cause

Room that another pod had taken was lent again at every look, for rollbacks too. The limit counted pods that the quota
does not.

## Fix

The limit leaves out pods that are ending. The quota records each workload's loans since it last gained a pod: after
three, the wait is 2 minutes and doubles. The same tenant now ends at 6 pods. A quota cannot reserve room for one
workload. The admission policy of bug 348 does, and this backoff remains for clusters without it.

## What did not work

A fixed ceiling of the limit plus the surges was rejected by reasoning: once others have filled it, every later rollout
starves.

## Test

`tests/actuators/kubernetes/test_throttles.py`, the first two tests.

## Cost

A rollout that has lost three loans in a row waits for its next. Time was not measured.
