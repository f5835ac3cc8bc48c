# Bug 2304: a ladder climbed past a drain that an edit added

**Found by** a model-run tester, on real processes.

**How it showed.** In mid-episode, one edit put a drain before the steps that were taken and a power cycle after them. The host was power-cycled though a person had cancelled the drain. 0.8.0 did not do that.

**Cause.** Since the fix of 2043 a step keeps its place through edits, and `Standings.halt` found faults only in steps that had been taken.

**Fix.** `Standings._skipped` holds the ladder until each added step has not helped. A person's drain stands in for an added one. The checker has the same rule.

**Test.** `tests/runbooks/test_undos_and_retries.py`, and `tests/check/test_halts.py` for the checker.

**Cost.** Not timed. A ladder in mid-episode waits while an added step is in shadow mode. Its page stands meanwhile.
