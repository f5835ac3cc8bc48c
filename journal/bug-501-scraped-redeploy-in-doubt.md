# Bug 501: a version that came back after its rollback stays in doubt, once its repeats are merged

**Found by** a model-run tester, on real processes. 0.6.0 does not have it.

**How it showed.** v2 was rolled back and put straight back, so a scraper went on naming it. It was then well. When v3 failed it was not rolled back, and `deploy cannot tell` paged. With three repeats in place of 25, it went back to v2.

**Cause.** Past twelve repeats the closest are merged. If a merged span covers the rollback's end, `_with_rollbacks` dates the return at that very moment. `_Walk._replaced` takes such a date for a rollback whose result came late, and doubts the version whatever its samples say.

**Fix.** The walk keeps by when the version was surely back: for a merged span, its last notice. A sample from then on that is not bad ends the doubt.
Failures still count from the rollback's end, the earliest that it may have come.

That alone was not safe. The doubt had been hiding [504](bug-504-failure-through-a-rollback.md) wherever repeats were merged, so the two were fixed together.

**Test.** `tests/gate/deploys/test_scraped_redeploys.py`. It includes a seeded comparison with a fold that never merges: merging may cost a rollback, but never changes where one goes.
The tester's script passes on real processes. 3,000 fresh seeds of `tests.evidence.histories` give no wrong rollback, though they have no redeploy that is well.

**Cost.** One more pass over a verdict's failures, for a version that came again. No stored state changes.

**Healthy samples that all lie within the span** still left the version in doubt. Never merging across a rollback is not possible, since the fold knows nothing of rollbacks.
A merged span now keeps its longest pause (`Notice.pause_s`), so the version was surely back that long after the rollback. Short pauses are merged first, so this is usually one scrape.
`test_a_version_is_gone_back_to_if_all_its_healthy_samples_lie_among_merged_repeats` holds it. It costs one stored number for each span, and was not timed.

**Limits.** Healthy samples within that one pause of the rollback still prove nothing, and a span that an earlier release merged is read as before.
A rollback whose result came late, with a repeat between its claim and that result, also leaves the version in doubt, as before.
