# Bug 157: a good version was skipped if its samples came late, or its errors were retracted

**Found by** the model-run testers of the evidence and of the record.

**How it showed.** v2's healthy samples came after v3's notice, or its errors were retracted after its pods had gone. The rollback
went to v1.

**Cause.** Whether a version had been heard was asked once, at the next notice. A retraction named only the series that were
present.

**The fix.** A verdict is taken again while samples are awaited. A retraction also names the series of instances that have left,
and the ledger keeps it.

**Tests.** In `tests/gate/test_versions.py`: `test_healthy_samples_count_for_their_version_after_the_next_notice` and
`test_a_retraction_reaches_instances_that_have_been_replaced`.

**Cost.** A retraction looks through the catalog's retired slots. Not timed.

**Behind an inventory that lags.** A sample that came before its instance was listed counted for nothing, so a version could leave no
trace and be passed over. Such samples are now kept for the verdict: see [the ledger](a-ledger-of-versions.md#samples-before-their-instance).
`tests/gate/test_unlisted_instances.py` holds it, and so do seeds 3517 and 11459 in `tests/evidence/test_any_order.py`.
