# Bug 2303: a drain with no undo, resolved as done, halted its ladder

**Found by** a model-run tester, on real processes.

**How it showed.** A step with the verb `drain_host` failed part way. A person finished and resolved it, and no step followed.

**Cause.** `resolve` kept an action in force only if its kind had an undo, whereas a ladder wants every drain in force.

**Fix.** A half-done drain or throttle that is resolved as `done` is in force like one that ended so by itself.

**Test.** `tests/runbooks/test_undos_and_retries.py`.

**Cost.** Not timed. Such a drain now keeps its place in a budget, as any finished one does.
