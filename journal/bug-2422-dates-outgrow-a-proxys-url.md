# Bug 2422: a query's dates outgrow a proxy's longest URL

**Found by** a model-run tester, on real processes. Missed action, with a page. A regression against 0.8.0.

**Promise.** docs/policy.md allows a query 32 selectors, and the changelog warns only of larger answers.

**How it showed.** Prometheus stood behind nginx at its defaults. A query of 509 characters, with seven selectors, got 414 every time, so a faulty host was never drained. Its URL had grown from 691 bytes to 8,611. The shipped runbooks reach 3,437.

**Cause.** `actuators/prometheus.py`, line 20, sends it by GET, and `Query.with_dates` repeats each selector up to eight times. Prometheus takes the same form by POST.

**Runs.** Two runs of two. Without nginx, and in 0.8.0 with it, the host was drained.

**Test.** `tests/known_bugs/test_queries_and_workloads.py`.
