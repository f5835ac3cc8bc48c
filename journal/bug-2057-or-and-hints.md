# Bug 2057: `or` never recovered, and a hint blinded a query

**Found by** a model-run tester. With `METRIC or 0 * OTHER` a cured host stayed drained. Prometheus 2.53's hint about a counter's name made every answer fail.

**Cause.** Only the left side has `__name__`, so the sides were two series. That release puts hints among its warnings.

**Fix.** A query with `or` ignores `__name__`, unless it mentions that label. Other queries keep it, so their stored series stay the same. Warnings that begin with `PromQL info:` are ignored.

**Tests.** `tests/runbooks/test_scrape_dates.py` and `tests/gateway/test_query_turns.py`.

**Cost.** A series of such a query that is firing under its name at the upgrade must be retracted. Not timed.
