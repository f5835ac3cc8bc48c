# Bug 2270: `or vector(0)` fails a query, and blocks undos

**Found by** a model-run tester. When only the constant of `METRIC or vector(0)` is left, the query counts as failing and pages. With a host's label on the constant, that host's action is never undone. Under `any`, hosts that never had the metric get no undo either.

**Gravity.** Medium. A regression.

**Cause.** `ingest/scrape_dates.py`, lines 111 to 115, drops an element with no scrape behind it, and fails an answer that has only those.

**Runs.** Wrong in two runs of two on five machines and Prometheus 3.5.3, with `unknown_after_s: 20`. Right on 0.8.0, and without the constant.

**Test.** `tests/known_bugs/test_query_shapes.py`.
