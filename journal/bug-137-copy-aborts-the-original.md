# Bug 137: a stopped copy aborted the original's actions

Found by a model-run tester of the operator's tools.

## How it showed

A restore drill at other addresses, never resumed, sent aborts to the original's webhook. A running drain failed, and a
throttle that awaited approval was voided.

## Cause

A new generation marks every unfinished action as aborted, and executors send aborts under a stop. They go to the
actuator of the claim, so changing the setting did not help.

## Fix

Such an action is `off_limits`: no executor calls its target, not even to settle, since settling voids an attempt and
carries a drain on. A resume lifts that if the actuator has the same address. Otherwise the action becomes `unknown`,
and pages.

An action that had begun is `unknown` from the start, so a person hears of it while nobody may ask.

## Test

`tests/executor/test_core.py`: `test_a_restored_cluster_calls_no_target_until_it_is_resumed`, and
`test_a_copy_that_is_resumed_with_another_actuator_never_calls_the_originals`.

## Cost

After a real recovery, an action that was running is not aborted until the resume. `Act` has a new field, which is false
in 0.6.0's data. Time was not measured.
