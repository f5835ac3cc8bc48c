# Bug 133: an abort never reached an action whose claimant's gate hung

Found by a model-run tester of clients' records under faults.

## How it showed

With the claimant's gate paused, a stop, hold or cancel was acknowledged and the target was never told. The claimant
went on settling, which on Kubernetes carries a drain on.

## Cause

The claimant hears only its own gate, but renewed its claim through the log. Each renewal kept the other executors away.

## Fix

An abort no longer depends on the claimant. Once it has stood for 6 s, each other executor sends it until the target has
answered. A claimant that cannot see the log's head also gets no [permit](permits.md), so it stops settling and
renewing.

## Test

`tests/executor/test_core.py`: `test_an_abort_reaches_the_target_though_the_claimant_never_hears_of_it`, and
`test_only_the_claimant_repeats_an_abort_that_the_target_ignores`.

## Cost

A target that ignores an abort gets up to four more of them. Time was not measured.
