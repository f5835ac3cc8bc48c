# Bug 169: a restart of Prometheus let a service's last live host be drained

**Found by** the model-run tester of Kubernetes and discovery.

**How it showed.** A drain that `keep` had blocked ran 9 s after the restart, though the only peer had never answered a scrape.

**Cause.** Every target's health is `unknown` until its first scrape, and that counted as up.

**Fix.** An unknown target keeps the inventory's readiness, and a new one is not ready. The same mistake was in the rule that all count
if all are down: one failed scrape of the live host revived its dead peer. Now those that were ready stay so.

**Tests.** `tests/discovery/test_partial_targets.py`: the seeded one, and `test_a_dead_peer_does_not_come_to_life_when_no_scrape_succeeds`.
The case passes on a real Prometheus.

**Cost.** A new target counts as a peer only after its first scrape. See [partial lists](partial-target-lists.md).
