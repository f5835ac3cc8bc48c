# Bug 2275: a range over rare samples gives no reading

**Found by** a model-run tester. It is a regression from the fix of bug 2051.

**How it shows.** Prometheus answers `last_over_time(backup_ok[1d])` for a day after the sample, but after five minutes Galewatch takes no reading from the answer.

**Cause.** `ingest/scrape_dates.py` [dates each element](dating-a-querys-answer.md) by `timestamp(backup_ok)`, which looks back five minutes whatever the query's range. An element with no date is dropped, as if its series had ended.

**Fix.** None yet. It must still count one sample only once. `test_a_range_over_a_series_that_has_ended_is_no_reading` requires the present behaviour for `rate`.

**Test.** An expected failure on a real Prometheus, in `tests/known_bugs/test_rare_samples.py`.
