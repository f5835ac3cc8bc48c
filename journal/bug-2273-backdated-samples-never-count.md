# Bug 2273: a query of backdated samples never fires

**Found by** a model-run tester. An exporter dates its samples three minutes back, as those for cloud providers' metrics may. A query of them stays unknown, and `blind` says that they have stopped reporting.

**Gravity.** Medium. A regression.

**Cause.** `ingest/scrape_dates.py`, line 112, takes the exporter's date, which is older than `unknown_after_s`. `SlowScrapes` looks only at gaps, so no page names the cause.

**Runs.** Wrong in two runs of two on five machines and Prometheus 3.5.3, with `unknown_after_s: 20`. Right on 0.8.0, and with dates 2 s back.

**Test.** `tests/known_bugs/test_query_shapes.py`.
