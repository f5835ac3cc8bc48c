# Bug 2303: a drain with no undo, resolved as done, halts its ladder

**Found by** a model-run tester. New with 2042's fix (0.8.0 went on without waiting for the resolve). It is open.

A step with the verb `drain_host` and no undo fails part way. A person finishes it, and resolves it as `done`. No step follows, and the page says that it "is not wholly in force".

**Promise.** "Finish it, and `resolve` it as `done`. The ladder then goes on" (docs/ladders.md).

**Cause.** `Orders._resolve` (gate/arbiter/orders.py:190) keeps a force only if its kind is in `undos`, whereas `Standings._fault` wants one for every kind in `lasting`.

**Runs.** 2 of 2 on real processes. The ladder goes on if the drain has an undo.

**Test.** `tests/known_bugs/test_undos_and_retries.py`, as an expected failure.
