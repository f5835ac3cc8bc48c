# Bug 344: a node that was uncordoned during a second drain stayed listed as drained

Found by a model-run tester of orders, rules and effects, on a real control plane.

## How it showed

A drain failed half done, a person asked for it again, and then uncordoned the node. The first drain kept its budget.

## Cause

Tending skipped an object that had a later action's mark, though an overruled action leaves no effect.

## Fix

Tending looks past an overruled mark as it does past a void one, and so reports the first drain as undone.
A webhook cannot be tended. So the gate itself ends the first action when a second of its kind is overruled, and the checker follows.

## Test

`test_an_uncordon_during_a_second_drain_undoes_the_first_too` in `tests/actuators/kubernetes/test_tending.py`, and
`test_a_person_who_overrules_a_second_drain_has_undone_the_first` in `tests/gate/actions/test_second_action.py`.

## Cost

None in formats. Time was not measured.
