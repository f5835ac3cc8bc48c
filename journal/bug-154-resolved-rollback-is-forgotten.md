# Bug 154: a half-done rollback that was resolved as done was not remembered

**Found by** the model-run tester of the rules.

**How it showed.** The rollback of v2 ended `failed`. A person finished it and resolved it as `done`. The rollback of v3 then went
to v2.

**Cause.** Only an action's own end recorded a rollback. The half-done record did not say which deploy it undid.

**The fix.** The half-done record carries the rollback, and `resolve done` records it. One that was left half done under 0.6.0 has
no such record.

**Tests.** In `tests/gate/deploys/test_versions.py`: `test_a_half_done_rollback_that_a_person_finishes_is_remembered`.

**Cost.** One more optional field in the lasting state. Not timed.
