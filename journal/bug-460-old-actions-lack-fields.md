# Bug 460: actions that 0.6.0 left in force act otherwise after the upgrade

**Found by** a model-run tester, on real processes.

**How it showed.** A person's request for a throttle that was in force called the target again. A half-done rollback that was resolved as done was sent again. A host whose undrain had failed part way was not drained when it failed again, and a person's drain was `merged`. The entries of bugs 140, 154 and 408 admitted each, and the manual did not.

**Cause.** `_from_0_6_0` in `galewatch_compat/steps.py` left a force's `params`, `rollback` and `half_undone` empty, though the history has the actions that would fill them.

**Fix.** The hand-over reads the ended actions from the history, back to the oldest that is in force (`galewatch_compat/from_0_6/forces.py`). It does so for 0.5.0 and 0.4.0 too.
A refused undo is `failed` as well, so the record that ended it is read from the log. If that has gone, the undo counts as started unless a person resolved it: a host that fails is then drained again.
A chunk of the history that no member holds is done without.

**Tests.** `tests/formats/state/test_old_forces.py`. The tester's script passes with the real 0.6.0.

**Cost.** None in formats. Once, at the upgrade: 0.01 s of CPU for 1,000 ended actions and 0.8 s for 100,000, at a load of 49.
