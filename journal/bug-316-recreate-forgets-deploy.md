# Bug 316: under Prometheus discovery a Recreate deploy was forgotten

**Found by** the model-run tester of clients and connectors.

**How it showed.** The service had no targets for one poll, and all its new pods then failed. There was no rollback and no page.

**Cause.** A service with no target left the inventory at once, with its versions.

**Fix.** Such a service stays for ten minutes. So do its last ready instances if only dead ones are listed, or nothing would keep their hosts from a drain.

**Tests.** `tests/discovery/test_partial_targets.py`: the seeded one, and `test_a_service_outlasts_a_gap_between_its_old_targets_and_its_new`.
The script, on a real Prometheus, now ends in a rollback to v1.

**Cost.** A service that was really deleted can block a drain for ten minutes, which pages. See [partial lists](partial-target-lists.md).
