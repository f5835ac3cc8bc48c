# Bug 2046: a ladder halted with no page

**Found by** a model-run tester, on real processes. A stop of two seconds ended a ladder for good, and a last step with an undo never paged. Bug 1160 was the first of these.

**Cause.** Any aborted step was judged `unknown` at once, and a trial that was cut short never paged. Nor did one whose kind was in force.

**Fix.** A step that ends `done` despite a stop is judged by its symptom. One that was aborted part way pages, and is taken again once a person resolves it as `failed`. `Ladders.why_it_ends` pages for every judged step that nothing follows, also when the next is vetoed or already in force.
Taking an aborted step again unasked was rejected, since half a reboot may be a whole one.

**Test.** `tests/runbooks/test_episodes.py`, and `tests/check/test_halts.py`.

**Cost.** None that shows: `episodes-and-shared-effects.md` has the timings. There are more pages.
