# Bug 317: a resume from before an entry was set aside lifted that stop

**Found by** the model-run tester of the record. A `resume` was given while the gates were dying on a batch. They came back acting, without that
batch, and drained a host under test.

**Cause.** The stop was dated at the entry, though nobody could know of it until the gates came back, so every later prefix passed.

**Fix.** Until a mark covers the entry, no `resume` is taken, and the stop is then dated at that mark. The second logged failure would be
the exact place, but a recovered log may lack it, and the stop could then never be lifted.

**Test.** `test_a_resume_that_could_not_know_of_the_gates_own_stop_does_not_lift_it`. The tester's script was not run again,
since it kills the gates in the slow batch of bug 189, which is no longer slow.

**Cost.** If one gate can fold the entry and marks it early, the stop is dated there, and a `resume` after that still lifts it. Not timed.
