# Bug 379: an excuse outlived the outage

**Found by** the model-run tester of this release's changes to causes.

**How it showed.** A bad deploy stayed excused after its dependency had recovered, while it broke a service that uses both.

**Cause.** A second look at a culprit is about no one service, so the excused deploy's victims went on accusing the dependency.

**Fix.** Once the dependency has recovered, a dependant is no witness if a chain of failing dependencies leads from it to a fresh deploy.

**Test.** `test_an_outage_is_over_though_a_bad_deploy_still_breaks_a_dependant`, in `tests/replica/causes/test_dependants_as_witnesses.py`. The tester's scene comes out right on real processes, in one run.

**Cost.** One walk of each failing witness's failing dependencies. It was not timed. No format changes.
