# Bug 2271: one bad scrape of an ended series still makes a run

**Found by** a model-run tester. Under `max by (host)`, a series reads bad once and ends with no stale marker, as those with their own timestamps do. Nearly `unknown_after_s` later its host is acted on.

**Gravity.** High: a wrong action. No regression, but a part of 2051 that is left.

**Cause.** `ingest/scrape_dates.py`, line 63: the series is no longer awaited, but Prometheus uses its value for five minutes, and each scrape of a sibling dates that anew.

**Runs.** Wrong in two runs of two on five machines and Prometheus 3.5.3, with `unknown_after_s: 20`. Wrong on 0.8.0 too. Right with a stale marker.

**Test.** `tests/known_bugs/test_query_shapes.py`.
