# Bug 410: a partial list made two of five a majority

**Found by** a model-run tester of the clients and connectors, on real processes.

**How it showed.** Prometheus restarted, and the job with a service's three healthy instances was 15 s late. The deploy was rolled back for errors on the other two.

**Cause.** Lacking instances were kept only if no listed one was ready.

**Fix.** They stay as not ready until the list shows them to be gone. See [one rule](partial-target-lists.md#one-rule).

**Test.** `test_late_jobs_take_nothing_from_the_inventory_and_probes_revive_nothing` in `tests/discovery/test_partial_targets.py`.

**Cost.** An instance that has really gone counts against a majority for 30 s, or for ten minutes if its whole job went. So a rollback can be that much later, as when
a blue job is removed after the green one was added. If most of a service is lacking for a minute after a deploy, `deploy not ready` can page.
The page for a large loss of instances comes only when they would leave.
