# Bug 501: a version that came back after its rollback stays in doubt, once its repeats are merged

**Found by** a model-run tester, on real processes. 0.6.0 does not have it.

**How it showed.** v2 was rolled back and put straight back, so a scraper went on naming it. It was then well. When v3 failed it was not rolled back, and `deploy cannot tell` paged. With three repeats in place of 25, it went back to v2.

**Cause.** Past twelve repeats the closest are merged. If a merged span covers the rollback's end, `_with_rollbacks` dates the return at that very moment. `_Walk._replaced` takes such a date for a rollback whose result came late, and doubts the version whatever its samples say.

**Fix.** Not yet fixed.

**Test.** `test_501_a_version_that_has_been_well_since_it_came_again_is_gone_back_to`, in `tests/known_bugs/test_scraped_redeploys.py`.
