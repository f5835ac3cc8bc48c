# Bug 396: after the upgrade, nobody noticed when a quota that 0.6.0 had set was deleted

Found by a model-run tester of the operator's tools, on a real control plane.

## How it showed

The tenant was unthrottled and still listed as throttled, with no page. 0.6.0 noticed it.

## Cause

The fix of [345](bug-345-new-actuator-calls-actions-undone.md) tended an action with no mark only at the actuator that it had recorded, and 0.6.0 recorded none.

## Fix

The upgrade fills that in, as 345's entry says.

## Test

`tests/formats/state/test_actuators_of_old_actions.py`, and the fixtures of 0.6.0.

## Cost

One pass over the actions in force.
