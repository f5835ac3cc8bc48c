# Bug 2018: every done action lost its note

**Found by** a model-run tester, on real processes. A drain that left a pod was `done` with an empty note.

**Cause.** The gate passed no note when it ended an action as `done`.

**Fix.** It keeps the note of the final result, and drops any earlier one, which told of progress.

**Test.** `tests/gate/actions/test_endings.py`.

**Cost.** Not timed. A finished action stores up to 1,000 more characters.
