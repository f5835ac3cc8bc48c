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

**Still open.** If every healthy sample is older than the span's last notice, the version stays in doubt and a person is paged: those samples may be the restored version's.
`tests/known_bugs/test_scraped_redeploys.py` is expected to fail. Never merging across a rollback would end that, but the fold knows nothing of rollbacks.
A rollback whose result came late, with a repeat between its claim and that result, also leaves the version in doubt, as before.
