# Bug 397: a throttle that 0.6.0 had placed starved a DaemonSet's update

Found by a model-run tester of the operator's tools, on a real control plane.

## How it showed

None of 7 pods was updated in 75 s.

## Cause

0.6.0 recorded no DaemonSet's size, and a workload with no size had that of 0.

## Fix

A workload with no recorded size may replace its pods if it has them all. That also covers one which was made under the throttle, in room that others left.

## Test

`test_a_daemonset_gets_room_for_its_surge[True]` in `tests/actuators/kubernetes/test_throttles.py`.

## Cost

None: it makes no new request.
