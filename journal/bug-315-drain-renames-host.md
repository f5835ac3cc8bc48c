# Bug 315: under Prometheus discovery a drain renamed its host

**Found by** the model-run tester of clients and connectors.

**How it showed.** The drain moved away the only target that called 10.0.0.1 `box1`. The machine was drained again by its address, and
box1 never undrained. A hold was escaped in the same way.

**Cause.** Hosts were named from the present targets alone.

**Fix.** An address that no target claims belongs to the host that has it in the inventory. The reverse had the same harm: a host known
by its address that gets a name. While it is held or acted on, it keeps its id and takes the name as an alias.

**Tests.** `tests/discovery/test_partial_targets.py`: the seeded one, and the three on names and addresses. Both scripts pass on a
real Prometheus. So does a variant for the reverse, under a hold.

**Cost.** A person who changes a host's name in its targets' labels still makes a new host. See [partial lists](partial-target-lists.md).
