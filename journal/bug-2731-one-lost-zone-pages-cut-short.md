# Bug 2731: half of a service's pods failed once, and a good deploy paged `cut short`

**Found by** a model-run tester of [2570's fix](bug-2570-pods-replaced-in-turn.md), on real processes. That fix caused it, and it was never released.

**How it showed.** Six of twelve pods fired together and left in one patch. The others were healthy, and a minute later `deploy cut short` paged.

**Cause.** The six were too few for a rollback by the count before the patch, and as many as run the version by the count after it.

**Fix.** They must be as many as ran it both before and after.

**Test.** `test_half_of_the_pods_that_fail_once_and_leave_together_do_not_page` in `tests/gate/deploys/test_replaced_in_turn.py`, which failed without the fix.

**Cost.** One more count of a service's versions for each patch of it. It was not timed.
