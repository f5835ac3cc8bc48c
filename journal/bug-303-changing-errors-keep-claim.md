# Bug 303: a claimant that got only errors kept its action, if their text changed

Found by a model-run tester of clients' records under faults.

## How it showed

One machine's proxy answered 503 with a request id. It got 59 errors in 60 s, and no other machine asked.

## Cause

Each new note was logged, and a logged note is a sign of life.

## Fix

Only the first of a run of lost answers is logged.

## Test

`tests/executor/test_core.py::test_a_machine_whose_errors_all_differ_does_not_keep_the_action`.

## Cost

The action's note shows the first error, and the machine's trouble the latest. Time was not measured.
