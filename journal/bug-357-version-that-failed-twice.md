# Bug 357: a rollback went to a version that had only ever failed

**Found by** a model-run tester of the verdicts on versions.

**How it showed.** v2 failed, and a person went back to v1. v2 was tried again and never came up. v3 failed, and was rolled back
to v2.

**Cause.** A version that had been ready and heard once needed no new proof, even if what was heard was its failure.

**The fix.** A stint that ends failing, crashed or in doubt takes that standing away.

**Tests.** In `tests/gate/deploys/test_version_cohorts.py`: `test_a_version_that_failed_has_not_served_by_that_when_it_is_tried_again`.

**Cost.** Not timed.
