# Bug 371: a namesake in a second namespace renamed a service

**Found by** a model-run tester of the fixes to versions and discovery. The fix of [307](bug-307-namespaces-merged.md) caused it.

**How it showed.** Staging got a `web`. Prod's became `prod/web`, its notices went to the empty `web`, and its bad deploy was ignored.

**Cause.** The namespace that has the bare id was read from the service's pods or its tenant. One with no pods, and a `tenant` label
or the namespace `default`, shows neither.

**Fix.** The follower remembers the namespace. A new follower takes the one whose targets are on exactly the service's hosts, or else
the one that has any of them, among those with no id of their own.

**Tests.** The last two in `tests/discovery/test_successors_and_namesakes.py`. The script ends in a rollback of `web`, and 307's passes on a real Prometheus.

**Cost.** No format changes. Not timed: hosts are compared only at a follower's first reading, or for a service with no namespace.

**What is left.** The inventory does not record the namespace. If the namesake appears just as the follower changes, and on the very
same hosts, both are still qualified. If the first has no target in that same list, the namesake takes its id.
