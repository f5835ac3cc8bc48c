# Bug 347: a rollback wrote the throttle's quota under a hold on the tenant, and after a stop

Found by a model-run tester of orders, rules and effects, on a real control plane.

## How it showed

Under a hold on the tenant, a rollback raised the quota. After a stop, its abort took the loan back.

## Cause

The rollback lent under its own permit, which knows only the service, and restored within an abort, which has none.

## Fix

A rollback no longer touches the quota. The throttle's tending, whose permit covers the tenant, lends to a workload with
a running mark whatever its size, and restores the limit when no rollout is left.

## Test

`test_only_the_throttles_tending_writes_its_quota_for_a_rollback` in `tests/actuators/kubernetes/test_throttles.py`.
Four tests that took the loan from the rollback now take it from the tending.

## Cost

A rollback waits for the next look, every 3 s, for each loan, and gets none under a hold on the tenant or from a throttle
that is no longer in force. While a workload lacks pods, a look makes two more reads. Time was not measured.
