# 394. A state outlasted two retractions that took all of its samples

Found by the checker, once it knew retractions: `python -m tests.check.rehearsed 5 5 labels` repeated an action on a run that had been retracted.

**Cause.** A series remembers the run that made its state, and the date of its newest whole run. A retraction that took only one of the two left the state,
rightly, and also left both memories. So a second retraction of the other found the first still standing. A host could be drained, or undrained, on nothing
but retracted samples.

**Fix.** If the first run goes, the proof reaches to the newest. If the newest goes, its date is forgotten until the next whole run.

**Test.** `test_no_state_outlasts_two_retractions_that_take_all_its_samples`, in either order and for either state.

**Cost.** After a retraction of its newest samples, a repeat or a rollback waits for one more run. Nothing changes in the fold or in formats.
