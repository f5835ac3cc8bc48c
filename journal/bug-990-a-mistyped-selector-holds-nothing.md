# Bug 990: a mistyped selector holds nothing, and nothing says so

**Found by** [a model-run tester](testing-holds-retention-and-verbs.md), on a real cluster. It was in no release.

**Cause.** `hold --select rakc=r1` and `--select role=db,rack=r1` (one matcher, with a comma in its value) both answer that those hosts "are on hold". Only `rack=` is checked, since the arbiter keeps no list of what a selector covers.

**Fix.** Open. The answer could say how many subjects match now, counted outside the arbiter.

**Test.** An expected failure in `tests/known_bugs/test_runbook_pages.py`.

**Cost.** Until then, check a hold with `galewatch why TARGET`.
