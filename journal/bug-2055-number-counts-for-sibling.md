# Bug 2055: one signal's series number counted for another

**Found by** a model-run tester, on real processes of 0.8.0. Columns for `root_disk` (`mount=/`) ran the action of `data_disk` (`mount!=/`).

**Cause.** A number stood for its signal's metric with no labels, which its own `where` did not match and its sibling's did.

**Fix.** A number stands for the metric with the labels that its `where` fixes. If the signal would not read that, or an open label decides whether a sibling does, it has no numbers, and old ones get 409 `stale`.
A mark on the row that gives it to one signal would refuse less. But `/v1/log` would then no longer show which signals read an event, which `policy test` and the checker rely on.

**Test.** `tests/runbooks/test_signals.py` draws matchers from seeds, and checks what fired against every set of labels.

**Cost.** Not timed. A row for a signal with `=` in its `where` now stores those labels. Other rows are as before.
