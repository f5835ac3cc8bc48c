# Bug 318: time in which the target was down counted against an action's deadline

**Found by** the model-run tester of the record. A healthy drain was aborted after 9.7 s of its 40.

**Cause.** The deadline ran from the first claim, even if that came back unsent.

**Fix.** It runs from the latest claim. The wait for a start is still counted from the first, so retries end as before. A start also clears the
note that said why the target could not be reached.

**Test.** `test_time_in_which_the_target_was_down_does_not_count_against_the_attempt_that_runs`.

**Cost.** An action may hold its budget for up to twice its `timeout_s`. Not timed.
