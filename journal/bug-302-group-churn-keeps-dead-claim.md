# Bug 302: a dead executor's action was never taken over while groups came and went

Found by a model-run tester of clients' records under faults.

## How it showed

With a group added or dropped every few seconds, nobody asked the target in 50 s, and a stop never reached it.

## Cause

Each such patch sends every executor all its actions, and any mention of an action counted as a sign of life.

## Fix

An action records the position of the latest result about it. Only a change of that, or of the claimant, is a sign of
life.

## What did not work

Ignoring every whole listing was rejected by reading: it can be the only news of a live claimant's renewal.

## Test

`tests/executor/test_core.py::test_only_a_renewal_is_a_sign_of_life_when_the_gate_keeps_listing_everything`.

## Cost

`Act` has a new field, which is 0 in 0.6.0's data. Time was not measured.
