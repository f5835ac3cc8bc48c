# Bug 151: a rollback went to a version that had failed and then fallen silent

**Found by** the model-run tester of acting.

**How it showed.** v2 fired on every instance and then sent nothing for the silence limit. v3 failed too, and the rollback went to
v2.

**Cause.** A silent row read as unknown, and the survey counted only rows that read as firing.

**The fix.** A row's trace outlasts silence and restarts, and its last stretch is what counts.

**Tests.** In `tests/gate/deploys/test_versions.py`: `test_a_version_that_failed_and_fell_silent_is_passed_over`.

**Cost.** If its instances were listed and have left, their silence may be a delay. The rollback then waits until two minutes
after their last samples, and may page first.
