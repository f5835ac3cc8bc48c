# Bug 405: a partial list forgot a host, and its `burn_in`

**Found by** a model-run tester of the clients and connectors, on real processes.

**How it showed.** Prometheus restarted, and one job's service discovery took 15 s. Two hosts left and came back as new, and the one under test was drained. 0.6.0 does the same.

**Cause.** The guard kept only hosts with an alias or a protection. Facts and limits go with a host too, and with a tenant.

**Fix.** Every host and tenant that the list lacks stays for ten minutes. See [one rule](partial-target-lists.md#one-rule).

**Test.** `test_late_jobs_take_nothing_from_the_inventory_and_probes_revive_nothing` in `tests/discovery/test_partial_targets.py`.

**Cost.** A deleted host counts towards budgets for ten minutes.

**Not tried.** A host that is known by its address and then gets a name is a new host, unless it is held or acted on. By reading, it loses its facts too.
