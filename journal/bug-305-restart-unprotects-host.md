# Bug 305: a restart of Prometheus took a host's protection away

**Found by** the model-run tester of clients and connectors.

**How it showed.** The node job's service discovery answered 14 s late. The host stayed listed through a service's target, lost `protected` and its rack, and was drained.

**Cause.** Labels were made of whichever targets were listed just then, and the guard counted only subjects that went.

**Fix.** A label stands until the target that had it is listed without it, or for ten minutes. A host with no target of its own
stays protected. The same goes for a service's protection, group and tenant.

**Tests.** `tests/discovery/test_partial_targets.py`: the seeded one, and the two on protections. The script passes on a real Prometheus.

**Cost.** If a label is removed as its target is replaced, or across a change of follower, that takes ten minutes to count.
`protected="false"` counts at once. See [partial lists](partial-target-lists.md).
