# Bug 2275: a range over rare samples gives no reading

**Found by** a model-run tester. It is a regression from the fix of bug 2051.

**How it shows.** Prometheus answers `last_over_time(backup_ok[1d])` for a day after the sample, but after five minutes Galewatch takes no reading from the answer.

**Cause.** `ingest/scrape_dates.py` [dates each element](dating-a-querys-answer.md) by `timestamp(backup_ok)`, which looks back five minutes whatever the query's range. An element with no date is dropped, as if its series had ended.

**Fix.** Where all of a query's selectors are under `last_over_time`, `max_over_time` or `min_over_time` of over five minutes, an overdue value is restated with a mark. The fold takes it as a sign of life, and as a reading only if it has no other. So one sample counts once, and stays known for the range.

Dating it by a subquery over the whole range was not built. It would give the right date, but the series would still fall silent after `unknown_after_s`, and 30 days of 10,000 series would pass Prometheus's limit of samples.
A `rate` or an `increase` over a series with no fresh sample is still missing: its value drifts with no new measurement, and that series may have ended.

**Test.** `test_a_rare_sample_counts_once_and_stands_for_as_long_as_the_range_holds_it` in `tests/runbooks/test_query_shapes.py`.

**Cost.** Nothing more is asked of Prometheus. A run of three needs three samples, where 0.8.0 took one three times.
