# Bug 388: a limit such as `1Ki` ended a round of tending

A lead of a model-run tester, shown on a real control plane.

## How it showed

Reading the quota raised `ValueError`, so the actions after it in that round were not looked after.

## Cause

Only the suffixes `k` and `M` were read.

## Fix

Every whole quantity is read.

## Test

`test_a_loan_keeps_no_pod_from_room_that_was_not_lent[1Ki]` in `tests/actuators/kubernetes/test_throttles.py`.

## Cost

None.
