# Bug 378: dependants that failed before the first scrape excused a bad deploy

**Found by** the model-run tester of this release's changes to causes.

**How it showed.** A bad deploy's dependants showed errors 4 s before its new pods were scraped. A healthy dependency that they share was blamed.

**Cause.** The service was taken to have been well one period before its first bad sample, even on instances that were never seen well.

**Fix.** If none of the failing series was seen well, a dependant came first only if it failed before the deploy. A dependency's own failure is judged as before.

**Test.** `test_dependants_that_fail_before_the_first_scrape_excuse_no_deploy`, in `tests/replica/causes/test_dependants_as_witnesses.py`. The tester's scene comes out right on real processes, in one run.

**Cost.** If a dependency's outage begins between a deploy and its first scrape, and shows only in the deployed service's own dependants, the deploy is blamed. It was not timed. No format changes.
