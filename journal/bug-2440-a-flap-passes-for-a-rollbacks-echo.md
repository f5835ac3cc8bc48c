# Bug 2440: a flapping inventory passed for the echo of an earlier rollback

**Found by** the checker, on seed 305 under the first attempt at [bug 2240](bug-2240-a-returned-hosts-veto.md).

**How it showed.** v2 was rolled back to v1, and v3 was deployed. The inventory showed v3, v1 and v3 again. v3 was then rolled back, where the manual promises a `cannot tell` page.

**Cause.** For 15 minutes after a rollback, any such pair of changes was taken for an inventory that lags behind the rollback and a redeploy. But this one had already shown a later version.

**Fix.** `_with_rollbacks` reads the pair that way only if the version had also run before the rollback. An inventory that truly lags behind a new version is still followed.

**Test.** `tests/gate/inventory/test_flapping_inventory.py -k later_deploy`. It was not run on real processes.

**Cost.** Such a deploy pages, and is not rolled back. Not timed.
