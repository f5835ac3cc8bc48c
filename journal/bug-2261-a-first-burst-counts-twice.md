# Bug 2261: two unlabelled scrapers count a first burst twice

**Found by** the model-run fixer of bug 2054, in one process.

**Cause.** A counter rests at 0, and then counts 100 between the reads of two overlapping scrapes. The series goes 100, 0, 100. So large a fall was always a reset.

**An attempt that failed.** Commit `48e8fc7d` passed over a fall that came in under a quarter of the gap before it, if the counter was lately at zero. That fixed closely paired scrapers.
But the seeded test in `tests/runbooks/test_meters.py` then lost a true reset of a lone, irregular sender, and read half its rate. So it was undone.

**No full fix.** Two evenly spaced scrapers, of which one is slow, send exactly what one scraper sends of two bursts with a reset between them. That still counts as a reset,
since a lone scraper is the usual case, and a checker that keeps restarting must not read as healthy. A replica label or a start time settles it.

**Tests.** `tests/runbooks/test_unlabelled_scrapers.py` shows that the two logs are equal. `tests/known_bugs/test_crossed_bursts.py` is expected to fail.
