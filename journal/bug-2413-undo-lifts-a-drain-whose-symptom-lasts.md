# Bug 2413: an undo lifts another drain whose symptom has only eased

**Found by** a model-run tester, on real processes.

**How it shows.** A host is drained for ECC errors, and by a second kind with two firing premises. One of those clears, and then the ECC errors do. The host returns to service while it is still hot, and nobody is paged. The same happens if the second kind reads instances, and half of them still fail.

**Cause.** `_persistence` in `gate/shard/drain_causes.py` counts another cause only while all its premises hold. Elsewhere a symptom lasts until all are clear on every series.

**Runs.** It failed every time, also on 0.8.0, and passed without its trigger.

**Fix.** An undo also waits for each other kind that is in force, until its symptom has wholly gone or its own undo is called for. Without that second way out, a guard that stays firing would keep both drains for good. The wait pages after 60 s. The checker has the same rule.

**Test.** `tests/gate/actions/test_several_drains.py`. The tester's script now passes.

**Cost.** Such a host stays drained for longer. Not timed.
