# Bug 439: the agent took over a person's drain, and undid it

**Found by** a model-run tester of the fixes, twice on real processes. The fix of bug 408 caused it.

**How it showed.** A person cancelled their own undrain. The host failed and recovered, and the agent drained and undrained it.

**Cause.** The agent could repeat any half-undone action, and the repeat was its own. The checker had been changed to agree.

**Fix.** It repeats only its own. A person's stays listed as half done, for them to resolve. The checker is as strict as before 408 for a person's action.

**Test.** `test_a_persons_drain_is_not_undone_after_they_cancelled_its_undrain`.

**Cost.** None in formats, and no work on any request's path.
