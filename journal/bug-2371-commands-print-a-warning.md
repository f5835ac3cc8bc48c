# Bug 2371: commands print two of Python's warnings

**Found by** a model-run tester, on real processes. Harmless to data, and a regression from the fix of bug 2344.

**Promise.** None, but a script that reads both streams gets broken output.

**Trigger.** Any command that loads the matchers, such as `policy show --default` or `hold`.

**Cause.** `matchers.py`, lines 32 and 34: `[[(` looks like a nested set.

**Runs.** Every run. 0.8.0 prints nothing.

**Fix.** The bracket is escaped.

**Test.** `tests/test_import_warnings.py`.
