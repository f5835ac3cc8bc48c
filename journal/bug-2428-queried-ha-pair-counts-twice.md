# Bug 2428: a queried HA pair counts each scrape twice

**Found by** a model-run tester, on real processes. Wrong action.

**Promise.** docs/telemetry.md: with `scrape_interval_s` set, a run of three samples must last as long as three scrapes. Bug 230 is about scrapers with no known interval.

**How it showed.** The `prometheus` setting named a balancer that took two real servers in turn. Both scraped every 8 s, and the policy said so. Each saw only two bad scrapes, and the host was drained 9 s into the fault.

**Cause.** `ingest/scrape_dates.py`, line 152, applies `scrape_interval_s` only to recording rules. Each server dates a reading by its own scrape, and answers carry no replica label.

**Runs.** Two runs of two. With one server nothing was drained. 0.8.0 has it too.

**Test.** `tests/known_bugs/test_queries_and_workloads.py`.
