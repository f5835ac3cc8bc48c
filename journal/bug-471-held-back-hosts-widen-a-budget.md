# 471. Hosts that a held-back list lacks widen the drain budget

Found by a model-run tester, on real processes.

A file source went from 80 hosts to 20. While that loss was held back and paged, ten of the 20 were drained. After `inventory accept`, three were.

**Cause.** The guard kept a missing host as it was, ready, although it marks missing instances as not ready.

**Fix.** Every host that the guard keeps is `unlisted`, also for the ten minutes in which Prometheus has no target on it. A budget treats it as it treats an unready host:
it is in the size only if an action has taken it out. Marking it unready was rejected, since a `keep` rule lets an unready host be drained.

**Tests.** `test_hosts_that_a_source_lacks_widen_no_budget_until_it_lists_them_again` and `test_an_unlisted_host_still_serves_and_is_kept`. The tester's script now shows 3 drains and the budget's page.

**Cost.** Availability: while a source lists too few hosts by mistake, fewer are drained, and none under the default policy if it lists none. Both the loss and the budget page.
A host has one more field, with a default. Holding a loss back is now a patch: 5 ms of CPU for 60 hosts and 0.26 s for 15,000, with the test rig's checkpoints (load average 39).

## Tenants and services

Those that were held back still counted in the size of the throttle and rollback budgets. The guard now marks them `unlisted` too, and a share is of the listed ones, and of the target itself.

**Test.** `test_tenants_and_services_that_a_source_lacks_widen_no_budget_until_it_lists_them_again`. On real processes a file went from 40 tenants to 12, and eight surged.
Three were throttled, and the other five once the file was whole again.

**Cost.** While a source lists too few by mistake, the budgets are smaller, down to their `at_least`. Every missing service is restated in one patch, and again if it returns. Nothing is decided meanwhile.
A gate takes 3 ms of CPU for 75 services, and 0.4 to 0.65 s for 7,500 with ten instances each, where it had no patch before (one run, load average 170).
