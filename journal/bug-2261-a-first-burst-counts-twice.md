# Bug 2261: two unlabelled scrapers count a first burst twice

**Found by** the model-run fixer of bug 2054, in one process.

**Cause.** A counter rests at 0, and then counts 100 between the reads of two overlapping scrapes. The series goes 100, 0, 100. So large a fall was always a reset.

**Fix.** If the fall comes in under a quarter of the gap before it, and the counter was lately at zero, that one sample is passed over. After a true reset the next sample is low too, and the reset counts then.
A count is lost only if the counter resets within that short gap, and is back to seven eighths of its total by the next scrape.

**No fix for the rest.** Two evenly spaced scrapers, of which one is slow, send exactly what one scraper sends of two bursts with a reset between them. That still counts as a reset,
since a lone scraper is the usual case, and a checker that keeps restarting must not read as healthy. A replica label or a start time settles it.

**Tests.** `tests/runbooks/test_unlabelled_scrapers.py` has the fix, and shows that the two logs are equal. `tests/known_bugs/test_crossed_bursts.py` is expected to fail.

**Cost.** A reset between two close scrapes is seen one scrape later. Not timed.
