# Bug 686: the checker blames an undated version for the errors of the one before, if it has a spike

**Found by** a model-run review of the checker's rules. It is a false alarm: the gate's rollback is right, and the checker reports `LOOK_ALIKE`.

**Cause.** A change of the inventory's version resets no condition in the checker. It makes up for that only if all of the version's samples are healthy.

**Fix.** An instance now counts as well on such a version if it has a sample that is not bad, and too few bad ones to fire.

**Test.** `test_a_spike_on_an_undated_version_does_not_continue_the_errors_before_it`, in `tests/check/test_stories.py`. Its three cases failed before.

**Cost.** The checker still does not reset the condition. Three scattered spikes with no healthy run among them would raise the same false alarm.
