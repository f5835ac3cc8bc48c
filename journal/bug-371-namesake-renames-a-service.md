# Bug 371: a namesake in a second namespace renamed a service

**Found by** a model-run tester of the fixes to versions and discovery. The fix of [307](bug-307-namespaces-merged.md) caused it.

**How it showed.** Staging got a `web`. Prod's became `prod/web`, its notices went to the empty `web`, and its bad deploy was ignored.

**Cause.** The namespace that has the bare id was read from the service's pods or its tenant. One with no pods, and a `tenant` label
or the namespace `default`, shows neither.

**Fix.** The follower remembers the namespace. A new follower takes the one whose targets are on exactly the service's hosts, or else
the one that has any of them, among those with no id of their own.

**Tests.** The last two in `tests/discovery/test_successors_and_namesakes.py`. The script ends in a rollback of `web`, and 307's passes on a real Prometheus.

**Cost.** No format changes. Not timed: hosts are compared only at a follower's first reading, or for a service with no namespace.

**Across a change of follower.** The inventory now records the namespace, in a service's `namespace`, in place of the follower's memory. So a
namesake on the very same hosts renames nothing. The hosts are compared only for a service that 0.6.0 recorded, at its first reading. That is
one more optional field in the inventory, and one patch of such services after the upgrade.
