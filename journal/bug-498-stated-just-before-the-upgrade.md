# Bug 498: a scoped fact from just before the upgrade cannot be ended by its sender

**Found by** a model-run tester, on real processes.

**How it showed.** An exporter repeated `burn_in` in an OTLP scope through an upgrade from 0.5.0, and then said 0. The faulty host was not drained, and `outlived` paged.
From 0.6.0 it takes a fact that is first stated in that release's last 30 s.

**Cause.** `await_labels` gives facts their `unscoped_until` at the last confirmed entry. One that begins later has none, and `heard` in `evidence/facts/facts.py` clears it when a later statement gives 0.5.0's fact its labels.

**Fix.** At `decides_after`, `await_scopes` gives an `unscoped_until` to every fact that has no kinship, and so was last stated through an earlier release. See bug 497.

**Test.** `test_a_scope_ends_the_fact_that_it_stated_there` and `test_a_scope_ends_a_fact_of_0_5_0_that_it_repeated_there`, in `tests/gate/upgrade/test_last_entries_before_an_upgrade.py`.

**Cost.** One pass over the facts at an upgrade.
