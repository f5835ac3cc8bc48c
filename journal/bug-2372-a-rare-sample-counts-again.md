# Bug 2372: a rare sample counts again after each outage of its query

**Found by** a model-run tester, on real processes. An action is repeated on one sample. It is what the fix of bug 2275 left, and no regression: 0.8.0 repeats it far more.

**Promise.** docs/policy.md: a held value counts once for each sample, and an action is repeated only after a whole run of later samples.

**Trigger.** One failed backup under `last_over_time(x[1d])` and `samples: 1`. The query then fails for longer than `unknown_after_s`.

**Cause.** `native/fold.c`, line 707: `is_same` needs `is_heard`, so a silent row takes the restated value for a new reading.

**Runs.** With two outages the action ran three times, in two runs of two. With none, or with one failed query, it ran once.

**Fix.** A restated value that equals the last reading wakes a silent row, and is not filed.

**Test.** `tests/runbooks/test_held_values_and_late_series.py`.

**Cost.** None.
