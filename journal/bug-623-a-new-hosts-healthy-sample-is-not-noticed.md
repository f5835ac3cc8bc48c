# Bug 623: a new host's first healthy sample did not hold a rollback back

Found by the checker, in `bench hard-storm`: 1 of 209 actions. A host joined a service after a deploy's errors began, and reported no errors.
By the manual's rule for new hosts nothing was to be rolled back, and the gate rolled back 1.6 s later. In that run the deploy really was bad.

**Likely cause.** The gate weighed the host when it joined, while it was silent and so counted for nothing. A healthy sample changes no state, so nothing made it look again.

**Fix.** Commit `c90f42bd` holds the rollback until a silent new host has reported. The checker then learnt that the ordinary move of a well instance, as in that run, counts as no new host.

**Test.** `test_a_new_host_that_reports_well_after_the_errors_began_holds_a_rollback_back`.

**Cost.** Such a rollback waits for the new host's first sample.
