# Bug 361: a second undo never came if a scrape failed after the recovery

**Found by** a model-run tester of runs and recoveries. A tenant stayed throttled, with no page.

**Cause.** The last row to clear was found by `since`, which also moves when a row resumes. So a row that rests between the thresholds dated the recovery.

**Fix.** It is found by the run that made its machine clear.

**Test.** `test_a_failed_scrape_does_not_take_the_date_from_a_recovery`. The tester's script passes.

**Cost.** None in formats. Not timed.
