# Bug 480: halted gates miss the healthy run of a vetoed host that left and returned (open)

**Found by** a model-run tester, on real processes. It is what the fix of [451](bug-451-veto-outlives-a-halt.md) left.

**How it showed.** While the gates were halted, a vetoed host was removed, added again, read healthy and failed anew. After `resume` the veto stood, and there was no drain.

**Likely cause.** Halted gates look at a veto only when a series moves, and a new series starts clear.

**Fix.** Not tried.

**Test.** `tests/known_bugs/test_vetoes_while_halted.py` is expected to fail.
