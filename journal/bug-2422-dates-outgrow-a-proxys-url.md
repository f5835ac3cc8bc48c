# Bug 2422: a query's dates outgrow a proxy's longest URL

**Found by** a model-run tester, on real processes. Missed action, with a page. A regression against 0.8.0.

**Promise.** docs/policy.md allows a query 32 selectors, and the changelog warns only of larger answers.

**How it showed.** Prometheus stood behind nginx at its defaults. A query of 509 characters, with seven selectors, got 414 every time, so a faulty host was never drained. Its URL had grown from 691 bytes to 8,611. The shipped runbooks reach 3,437.

**Cause.** `actuators/prometheus.py`, line 20, sends it by GET, and `Query.with_dates` repeats each selector up to eight times. Prometheus takes the same form by POST.

**Runs.** Two runs of two. Without nginx, and in 0.8.0 with it, the host was drained.

**Fix.** A long GET that a proxy refuses is sent again by POST. If that is refused too, the query and its questions go in short GETs about one moment, and the values count only if the dates before and after them agree. A backtest does the same. Always posting would break read-only proxies, and dropping the dates would count scrapes twice.

**Test.** `tests/runbooks/test_query_proxies.py`, which also stores a scrape between any two pieces.

**Cost.** None where the GET passes. One refused request for a POST. In pieces, the dates are fetched at least twice.

## A piece that is longer than the query

The copy over live series is up to three times as long as the query. If a proxy refuses it, it is now left out: it matters only where a series is overdue, and such a value is then dated by that series.
With a real Prometheus behind a proxy that takes GETs of 8 KiB, a query of 7,000 characters drained no host before, and did after (one run each).

**Test.** `test_a_query_that_nearly_fills_a_url_passes_and_no_ended_series_gets_a_new_date`.

**Cost.** Up to two more refused requests and some repeated pieces for each answer. Beside an ended series, the value waits until Prometheus drops that, which takes up to five minutes. Not timed.

**Left.** The questions about a join under a sum also hold a copy of it, and cannot be left out without [bug 2420](bug-2420-joined-query-undrains-a-dead-host.md). The fix of that bug's remainder added one for arithmetic on ranges.

**Since 0.10.0** these retries are gone, and [length alone decides](queries-and-whose-series.md).
