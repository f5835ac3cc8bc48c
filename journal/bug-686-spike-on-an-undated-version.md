# Bug 686: the checker blames an undated version for the errors of the one before, if it has a spike

**Found by** a model-run review of the checker's rules. It is a false alarm: the gate's rollback is right, and the checker reports `LOOK_ALIKE`.

**Cause.** A change of the inventory's version resets no condition in the checker. It makes up for that only if all of the version's samples are healthy.

**Fix.** None yet. The change should reset the series of `hosts`, as a notice does.

**Test.** `tests/known_bugs/test_undated_versions.py`, an expected failure.
