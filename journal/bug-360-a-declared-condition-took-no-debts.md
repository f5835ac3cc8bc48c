# Bug 360: switching an action to a condition that was already declared undrained a faulty host

**Found by** a model-run tester of runs and recoveries.

**Cause.** An edit skipped every forerunner on the same signal, as if the table had been worked out from that one's rows. A table that is kept or copied has not.

**Fix.** It skips only those whose rows the table really has.

**Test.** `test_a_condition_that_was_already_declared_takes_on_debts`. The tester's script passes.

**Cost.** On a subject that owes, the condition is unknown for every action that reads it, until a whole run. Not timed.
