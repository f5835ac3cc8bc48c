# Bug 398: a deploy that all depend on was blamed though the fleet had failed 20 s before it

**Found by** the model-run tester of causes and rules, in process only.

**Cause.** The look at the fleet left out all of a service's dependants, whenever they had failed.

**Fix.** They count if most of them failed 8 s or more before any of its failing instances was last seen well. A shorter lead is not enough, since
a failure can show in dependants first. The same measure now decides for single witnesses. It used to skip the first two instances as spikes, so
dependants that a rollout's first instance had broken passed for earlier failures, and excused it.

**Tests.** `test_a_fleet_that_failed_well_before_what_it_all_depends_on_is_the_cause`, `test_dependants_that_failed_with_a_rollouts_first_instance_did_not_come_first`.

**Cost.** A deploy that breaks most of the fleet 8 s before it shows errors itself is paged as an outage, and not rolled back. It was not timed on real processes.
