# Bug 184: a node that was back in service stayed listed as drained

Found by a model-run tester of Kubernetes, discovery and paging, and one of field reports.

## How it showed

A drained Node was deleted and registered again, or was uncordoned after an undrain that never ran. It kept its budget,
and nobody was told.

## Cause

An object was tended only while it bore that action's mark. A new object has none, and a void attempt replaces it.

## Fix

The object's actual state decides, unless its mark shows that a later action has had its effect.

## Test

`tests/actuators/kubernetes/test_deployers.py`: `test_a_drained_node_that_registers_again_is_noticed`, and
`test_an_action_is_still_tended_after_an_undo_that_never_ran`.

## Cost

No further request. Time was not measured.
