# Bug 376: a rack's outage rolled back a service that its neighbours depend on

**Found by** the model-run tester of this release's changes to causes.

**How it showed.** A rack failed under four of the six instances of a just-deployed `auth`, which was rolled back with no page.

**Cause.** Since bug 175, no dependant was a witness for a place, wherever it failed.

**Fix.** An instance that fails with its host counts if its service has since been seen well elsewhere.

**Test.** `test_a_racks_outage_excuses_a_service_that_its_neighbours_depend_on`, in `tests/replica/causes/test_dependants_as_witnesses.py`. The tester's scene comes out right on real processes, in one run.

**Cost.** A bad deploy that breaks only the dependants on its own hosts looks like those hosts' failure, and can be paged instead of rolled back. It was not timed. No format changes.

**Scores.** With the fixes of bugs 376 to 379 and without them, `python benchmarks/causes.py --rare --storm --size small --seeds 2601-2606`
rolls back 4 of 134 innocent deploys and misses 1 of 29 guilty ones. A run at the middling size was cut off before it gave a result.
