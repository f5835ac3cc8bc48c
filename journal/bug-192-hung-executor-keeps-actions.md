# Bug 192: an executor whose calls hung kept its actions for five minutes

Found by a model-run tester of load and stress.

## How it showed

One machine's connections to the webhook opened and then hung. Its drains ran after 311 s, while four sound machines
stood by.

## Cause

An open `execute` counted as work, and so renewed the claim, even when the claimant's own settles got no answer.

## Fix

An open call counts only for its first 10 s. After that the claim is renewed only while settles are answered, so another
machine takes over. That machine may still claim new actions, each of which is then about 30 s late.

## Test

`tests/executor/test_core.py::test_a_machine_whose_calls_all_hang_does_not_keep_the_action`.

## Cost

A webhook that answers no settle while it works is asked by the other machines too. Time was not measured.
