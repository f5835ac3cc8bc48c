# Bug 404: a probe kept a dead instance ready

**Found by** a model-run tester of the clients and connectors, on real processes.

**How it showed.** One of a service's two processes died. Its blackbox probe's target stayed up, so the last live host was drained. 0.6.0 does the same.

**Cause.** Probes were left out of a host's readiness, but not of an instance's. Beside pods, each also became an instance that never reports.

**Fix.** A probe counts for readiness only in a service with no other target. Even there it revives no instance for ten minutes, since the other job may be late.
Beside pods it is no instance.

**Test.** `test_late_jobs_take_nothing_from_the_inventory_and_probes_revive_nothing` in `tests/discovery/test_partial_targets.py`.

**Cost.** An instance that is only probed is not ready if a peer is scraped and is. A service that is only probed still cannot be seen to die.
