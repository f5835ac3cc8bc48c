# Bug 344: a node that was uncordoned during a second drain stayed listed as drained

Found by a model-run tester of orders, rules and effects, on a real control plane.

## How it showed

A drain failed half done, a person asked for it again, and then uncordoned the node. The first drain kept its budget.

## Cause

Tending skipped an object that had a later action's mark, though an overruled action leaves no effect.

## Fix

Tending looks past an overruled mark as it does past a void one, and so reports the first drain as undone.

## Test

`test_an_uncordon_during_a_second_drain_undoes_the_first_too` in `tests/actuators/kubernetes/test_tending.py`.

## Cost

None in formats. A webhook cannot be tended, so there the first action stays in force until its undo. Time was not measured.
