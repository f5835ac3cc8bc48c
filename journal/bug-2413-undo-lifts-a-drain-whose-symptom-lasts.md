# Bug 2413: an undo lifts another drain whose symptom has only eased (open)

**Found by** a model-run tester, on real processes.

**How it shows.** A host is drained for ECC errors, and by a second kind with two firing premises. One of those clears, and then the ECC errors do. The host returns to service while it is still hot, and nobody is paged. The same happens if the second kind reads instances, and half of them still fail.

**Cause.** `_persistence` in `gate/shard/drain_causes.py` counts another cause only while all its premises hold. Elsewhere a symptom lasts until all are clear on every series.

**Runs.** It failed every time, also on 0.8.0, and passed without its trigger. `test_2413_*` in `tests/known_bugs/test_limits_that_lapse.py`.
