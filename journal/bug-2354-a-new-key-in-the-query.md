# Bug 2354: after a webhook's key in the query is changed, a stop does not reach its action

Found by a model-run tester. 0.8.0 has it too.

`Targets._successor` wants the same query, so the attempt is asked about with the revoked key, and pages `former_actuator`.

The manual promises the new login only for a password, though it advises putting a key in the query. Another key may be another account, so the right fix may be a sentence there.

On real processes it failed twice, and passes with a password. Test: `tests/known_bugs/test_what_actuators_fixes_left.py`.
