# Bug 320: a machine that holds no log never paged `no_quorum`

Found by a model-run tester of clients' records under faults.

## How it showed

Of seven machines, the five members died. The other two listed no trouble and paged nobody in 120 s.

## Cause

Outages were looked for only through a machine's own log process.

## Fix

A machine with no log asks for the log's head, which takes a majority.

## Test

`tests/executor/test_health.py::test_a_machine_with_no_log_says_when_it_reaches_no_majority`.

## Cost

One request a second from each such machine. Time was not measured.
