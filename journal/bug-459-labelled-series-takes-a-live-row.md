# Bug 459: after an upgrade, a healthy labelled series undrains a faulty host

**Found by** a model-run tester, on real processes.

**How it showed.** A host's unlabelled series, healthy under 0.6.0, fired after the upgrade, and the host was drained. A series with `disk="sdb"` then read healthy, and the host was undrained although the first still read bad.

**Cause.** `await_labels` let any labelled variant take a plain row for 15 minutes, even once today's gateways had fed it with no labels. Only rows that owed a healthy run at the hand-over were guarded.

**Fix.** A row that fires after the hand-over awaits labels no longer (`settle` in `native/table.h`), so its debt is its own variant's. That holds for an OTLP series with no scope too.

**Test.** `test_a_series_that_fires_after_the_upgrade_pays_its_own_debt`, in `tests/formats/state/test_pooled_debts.py`. The tester's script passes with the real 0.6.0.

**Cost.** It is one more comparison where a state changes, and was not timed. It also stranded series that first fired in what 0.6.0 stored after its last confirmed entry,
which may be 30 s of events: see bug 497.

**Not chosen.** Letting a bad labelled sample take such a row would spare those pages, but that series could then pay for the unlabelled one.
