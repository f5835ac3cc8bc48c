# Bug 2428: a queried HA pair counts each scrape twice

**Found by** a model-run tester, on real processes. Wrong action.

**Promise.** docs/telemetry.md: with `scrape_interval_s` set, a run of three samples must last as long as three scrapes. Bug 230 is about scrapers with no known interval.

**How it showed.** The `prometheus` setting named a balancer that took two real servers in turn. Both scraped every 8 s, and the policy said so. Each saw only two bad scrapes, and the host was drained 9 s into the fault.

**Cause.** `ingest/scrape_dates.py`, line 152, applies `scrape_interval_s` only to recording rules. Each server dates a reading by its own scrape, and answers carry no replica label.

**Runs.** Two runs of two. With one server nothing was drained. 0.8.0 has it too.

**Fix.** The fold holds a query's runs to `scrape_interval_s`, as it does pushed samples (`is_queried` in `native/machine.h`).

**First attempt.** Giving every reading a span of 0.9 intervals passed the test. But it drops samples, healthy ones too, and a job that is scraped a little faster than declared could fall silent.

**Test.** `tests/runbooks/test_query_proxies.py`. Tests in `test_queries.py` had expected three answers a second apart to fire under a declared minute. Their policy now declares none, and a new test holds the opposite.

**Cost.** With the setting, a sum's run may take one more scrape, since its dates are uneven.
