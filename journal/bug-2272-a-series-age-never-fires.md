# Bug 2272: a query of a series' age never fires

**Found by** a model-run tester. `time() - timestamp(beat)` never fires once the heartbeat stops. Only `blind` paged, where it was the signal's only series.

**Gravity.** Medium to low. A regression.

**Cause.** `ingest/scrape_dates.py`, line 112, dates the growing age at the last beat, so it is never a new reading.

**Runs.** Wrong in two runs of two on five machines and Prometheus 3.5.3, with `unknown_after_s: 20`. Right on 0.8.0, and with a gauge that is still scraped.

**Test.** `tests/known_bugs/test_query_shapes.py`.
