# Bug 377: an innocent deploy in a cycle was rolled back

**Found by** the model-run tester of this release's changes to causes.

**How it showed.** With web -> db -> auth -> web, db and web failed in the same sample. web was rolled back, though auth was well.

**Cause.** The fix of bug 175 took everything downstream for a possible victim, with no regard to the services in between.

**Fix.** A dependency is the deploy's victim only if some way round the cycle has no service that is seen to be well.

**Test.** `test_a_dependency_is_a_cause_if_the_rest_of_its_cycle_is_well`, in `tests/replica/causes/test_dependants_as_witnesses.py`. The tester's scene comes out right on real processes, in one run.

**Cost.** A bad deploy whose errors go round a cycle through a service that shows none is excused and paged. If the whole cycle fails within one sample, the deploy is still taken for the cause. It was not timed. No format changes.
