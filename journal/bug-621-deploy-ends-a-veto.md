# Bug 621: a deploy's reset ends the veto of an action that is no rollback

**Found by** the checker, in random histories in which people undo actions. Every sample was bad, and the agent acted against a person's veto.

**Cause.** A deploy clears a condition that has `reset_by_deploy`, and any event that cleared the last instance counted as a recovery.

**Fix.** Under such a condition, a recovery takes a whole healthy run on every instance. Rollbacks are as before, since the next deploy is meant to end their vetoes.

**Test.** `test_a_deploy_that_resets_its_condition_does_not_end_it_until_a_healthy_run`.

**Cost.** After a reset, such a need is read again every 1 to 10 s until that run has come.
