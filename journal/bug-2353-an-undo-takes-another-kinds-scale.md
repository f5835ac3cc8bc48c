# Bug 2353: after a deploy, one scale's undo takes away another's

Found by a model-run tester. 0.8.0 has it too.

One kind scales from 3 to 5, a deploy sets 3, and another kind scales to 5. The first one's undo gives 3, while the second is in force and its symptom fires.

`Scale._left_to_undo` sees only its own step. A later step that began lower shows that this one had gone.

On real processes it failed twice, and passes without the deploy. Test: `tests/known_bugs/test_what_actuators_fixes_left.py`.
