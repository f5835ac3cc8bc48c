# Bug 180: the apply after a rollback deleted people's edits

Found by a model-run tester of Kubernetes, discovery and paging.

## How it showed

A variable and a memory limit from `kubectl set` outlived ordinary applies, but not the one after a rollback.

## Cause

The whole live template was written into `last-applied-configuration`, so kubectl took those fields for its own.

## Fix

The record gets only the difference from the bad template to the restored one, item by item in the lists that kubectl
merges. A list that this empties is dropped, since kubectl would otherwise delete the live one whole.

## Test

`tests/actuators/kubernetes/test_deployers.py::test_the_apply_after_a_rollback_keeps_what_people_set_by_other_means`,
with the real kubectl.

## Cost

No further request. Time was not measured.
