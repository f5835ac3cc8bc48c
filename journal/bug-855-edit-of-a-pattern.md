# Bug 855: an edit of a pattern passes for a recovery

**Found** by a model-run tester, who widened a pattern and saw the undo run with five matches in the window.

**Cause:** a changed signal gets an empty meter. The debt was passed on, but the next text had a count of 0, and paid it. A condition that fires `below` fired in the same way.

**Fix:** the new meter keeps the edit's time for each subject that a low count could turn. For one window, a count that meets a `below` has no value. One that meets an `above` counts at once.
Copying the old matches was rejected: they may not match the new pattern, and would support an action.

**Test:** `tests/runbooks/test_meters.py`. **Cost:** one more comparison for each text, not measured. A true recovery waits until `within_s` after the edit.
