# Bug 2361: after the upgrade, a scale that 0.8.0 made is not undone if another action followed it

**Found by** a model-run tester.

**How it showed.** Under 0.8.0, a ladder scaled a Deployment from 4 to 7 and then to 12, on a real control plane. After the upgrade the symptom went, and both undos read `done`. It stayed at 9, and nothing paged.
With a `restart` as the second step, the undo failed three times with "nothing shows that this object was scaled", and paged. It stayed at 7.
Each failed 2 of 2. Both passed with no upgrade, and the restart also with this release throughout.

**Cause.** For a step of 0.8.0, `_left_to_undo` in `actuators/kubernetes/scale.py` reads the object's note. Any later action replaces or removes that, and another undo's note passes for the step's.

**Test.** An expected failure in `tests/known_bugs/test_rotations_and_backups.py`.
