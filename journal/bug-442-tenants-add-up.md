# Bug 442: tenants that came and went added up to a large loss

**Found by** a model-run tester of the fixes, twice on real processes. It paged falsely, and held the inventory until `inventory accept`.

**Cause.** Hosts and services that were only being kept did not count as lost again at each poll. Tenants did.

**Fix.** They are left out like the others.

**Test.** `test_tenants_that_come_and_go_do_not_add_up_to_a_large_loss`.

**Cost.** One more pass over the tenants at each poll.
