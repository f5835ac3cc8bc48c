# Bug 313: a resumed drill whose actuator differed only in its query aborted the original's action

Found by a model-run tester of the operator's tools, who tried the fix for bug 137.

## How it showed

The drill was pointed from `?fleet=production` to `?fleet=drill` and resumed. It sent an abort to production.

## Cause

The gate sees no query, so it took the two for one actuator, and the executor then used the former setting's.

## Fix

An action from a restored log is settled with the present setting only. That also serves when the former credentials are
lost or revoked.

## Test

`tests/executor/test_core.py::test_a_restored_cluster_calls_no_target_until_it_is_resumed`.

## Cost

If the query alone names another target, that one is asked about an attempt that it never had. Its `void` cancels the
action, unless the log shows that it started. Time was not measured.
