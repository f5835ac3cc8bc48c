# Bug 395: a rollback's stale label exempted its workload from later throttles

Found by a model-run tester of the operator's tools, on a real control plane.

## How it showed

After a recovery in mid-rollback, or a `resolve` while the API server was down, 3 pods grew to 30 under a throttle.

## Cause

A throttle lent without limit to any workload whose label said `running`. Nothing ends that label once the log has let go of the action.

## Fix

The executor tells the throttle which rollbacks the log has under way.

## Test

`test_a_rollback_that_the_log_no_longer_has_under_way_gets_no_room_beyond_its_size` in `tests/actuators/kubernetes/test_throttles.py`.

## Cost

None. A look makes up to two lists fewer.
