# Bug 650: pools took more from the `keep` rule than storage daemons need

**Found by** a model-run tester, in a review of the fix of bug 534.

**Cause.** An application, its cache and its database under one budget were a pool, so a drain could evict the only database. And `keep` skipped
a member even if no other was ready, which only the Kubernetes actuator made up for.

**Fix.** Members must have the same name for their first container, as an operator's daemons do. A member is not `redundant` while its node has all of the pool's ready pods.

**Test.** `tests/discovery/test_pools.py`: `test_workloads_that_run_different_programs_are_no_pool`.

**Cost.** A namespace's pools are worked out again when a member's pod changes. Not timed. The gate still does not count a pool's hosts: with a webhook that ignores
disruption budgets, drains that are decided before the pods go unready can take out all of a pool.
