# Bug 345: a new actuator called the former one's actions undone

Found by a model-run tester of orders, rules and effects, on a real control plane.

## How it showed

After the setting changed from a webhook to Kubernetes, a drain and a throttle left `in_force`, with vetoes that blamed a person.

## Cause

Every action in force was tended at the present actuator. Since the fix of 184, an object with no mark counted as made anew.

## Fix

An action in force records its actuator's address. At any other, it is tended only if the object has that action's own
mark, so a new kubeconfig for the same cluster still works.

## Test

`test_a_drain_is_called_undone_only_where_it_was_done` in `tests/actuators/kubernetes/test_tending.py`.

## Cost

A new optional field in the gate's state and in `in_force` of `/v1/overview`. Earlier releases did not record it, which at first
left a deleted quota of theirs unnoticed, though 0.6.0 had noticed that. So the upgrade gives their actions the present actuator, unless the cluster was founded with
another: those still need the mark. `tests/formats/state/test_actuators_of_old_actions.py` and the fixtures of 0.6.0 show it. It is one pass over the actions in force.
