# Bug 158: an inventory that lagged by a deploy made a bad deploy immune

**Found by** the model-run testers of the evidence and of the record.

**How it showed.** The notices of v2 and v3 came, and then the inventory said v2 and v3. v3 failed, with no rollback and no page.

**Cause.** Each change of the inventory that differed from the newest notice was a new deploy with no date.

**The fix.** The inventory's changes are recorded apart, and each notice explains one of them, in order. The same holds for an
inventory that shows a rollback only after the next deploy.

**Tests.** In `tests/gate/deploys/test_versions.py`: `test_an_inventory_that_lags_by_a_deploy_does_not_undate_the_next` and
`test_an_inventory_that_shows_a_rollback_only_after_the_redeploy_does_not_undate_that`.

**Cost.** Its share of [the ledger](a-ledger-of-versions.md)'s cost. This path alone was not timed.

**With instances that have no version.** Such a pod keeps the version under which it began to fire. If the inventory showed a rollback only
after the redeploy's notice, the redeploy's pods were taken for the restored version's, and nothing was rolled back or paged.
`without_echoes` now leaves those two changes out of that question. Seeds 10575 and 20093 in `tests/evidence/test_any_order.py` hold it.
