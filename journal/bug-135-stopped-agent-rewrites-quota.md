# Bug 135: a stopped agent wrote to Kubernetes, and undid a person's edit

Found by a model-run tester of Kubernetes, discovery and paging.

## How it showed

Under a stop and a hold, a person raised the throttle's quota to 50 during a rollout. The agent put it back to 3.

## Cause

Tending checked no stop or hold, and restored its limit whoever had changed it since.

## Fix

Every write of tending needs a [permit](permits.md), which a stop, a hold or a change of actuator withholds. It still
reads, so a person's undo is noticed. The quota records the limit that was lent, and any other is kept as the person's.

## Test

`tests/executor/test_permits.py::test_an_action_under_a_stop_or_a_hold_is_looked_at_and_not_written_for`, and in
`tests/actuators/kubernetes/test_throttles.py`, `test_nothing_is_lent_without_a_permit` and
`test_a_limit_that_a_person_set_during_a_loan_stays`.

## Cost

A rollout under a throttle gets no room while the agent is stopped. A loan that 0.6.0 made has no such record, so its
limit is restored as before. Time was not measured.
