# Bug 392: an action that was undone after a backup stayed in force after the recovery

Found by a model-run tester of the operator's tools, on a real control plane.

## How it showed

A faulty node served, and a tenant surged, with no action and no page. The overview listed both as dealt with.

## Cause

Tending took any other action's mark for a later action that the log knew of.

## Fix

It no longer asks whose the mark is, if the action went to this actuator. It may then report the agent's own undo, if that runs between its two reads. The gate already drops such news: the undo is unfinished there, or has ended the action.

## Test

`test_an_undo_that_the_log_has_lost_is_noticed` in `tests/actuators/kubernetes/test_tending.py`. `test_the_agents_own_undo_is_not_taken_for_a_persons` moved there, and now asks the gate.

## Cost

None in formats, and no new request. The agent pages, and does not repeat the action until the veto is lifted.
