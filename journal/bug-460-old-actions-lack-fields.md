# Bug 460: actions that 0.6.0 left in force act otherwise after the upgrade

**Found by** a model-run tester, on real processes.

**How it showed.** A person's request for a throttle that was in force called the target again. A half-done rollback that was resolved as done was sent again. A host whose undrain had failed part way was not drained when it failed again, and a person's drain was `merged`. The entries of bugs 140, 154 and 408 admit each, and the manual does not.

**Cause.** `_from_0_6_0` in `gate/upgrades.py` leaves a force's `params`, `rollback` and `half_undone` empty, though the history has the actions that would fill them. The test shows the first.

**Fix.** Not yet fixed.

**Test.** `test_460_asking_for_an_action_that_0_6_0_left_in_force_is_merged`, in `tests/known_bugs/test_upgrades_and_machines.py`, is expected to fail.
