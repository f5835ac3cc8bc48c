# Bug 650: a lone database passed for a pool, and a webhook drained a whole pool

**Found by** a model-run tester, on a real control plane, after [the first fix](bug-650-pools-were-too-wide.md). A chart named every container `app`, and its only database was evicted. With a webhook as the actuator, all three nodes of a pool were drained under `keep`.

**Cause.** Only a container's name said which program a workload runs. And `keep` skipped a pool's members, so drains that were decided together never counted one another.

**Fix.** Members must also share an image's repository, and their command up to its first option. A service now names its `pool`, and `keep` counts the pool's hosts, as does the checker.
Having discovery exempt all members but one would have needed no change to the gate, but that one's node could never be drained.

**Test.** `tests/discovery/test_pools.py`: `test_workloads_that_run_different_programs_are_no_pool` and `test_a_pools_last_host_is_drained_only_once_it_has_another`. Random fleets in the simulator have pools.

**Cost.** A drain's check adds up a pool's members. Under a `keep` of two hosts or more, it may search the fleet for them. Discovery no longer works pools out at each change of a pod. Not timed.
Three different databases of one image under one budget still pass for a pool.
