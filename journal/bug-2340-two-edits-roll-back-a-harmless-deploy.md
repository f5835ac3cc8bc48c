# Bug 2340: two edits roll back a harmless deploy

**Found by** a model-run tester, on real processes.

**How it showed.** Within five minutes of a harmless deploy, one edit declares a signal and its condition, and a second adds a rollback on it. The service is rolled back to a version that was just as slow. Made as one edit, it is not. So the fix of bug 2072 is incomplete.

**Cause.** `Unasked._traced` takes a signal that the last two policies share to have been read while the old version ran. Its empty traces then read as well.

**Fix.** A verdict is taken again on a new condition only if the service's traces of it begin before the version was replaced. Otherwise its doubt is final.

**Test.** `test_a_version_is_not_well_on_a_signal_that_an_earlier_edit_added_after_it`, in `tests/evidence/test_verdicts_after_edits.py`.

**Cost.** A signal that comes only as alerts, and has had none, leaves no trace either. So a new rollback on it pages for a deploy that came before the edit.
Such an edit reads the traces of each service that has had a deploy. That was not timed.
