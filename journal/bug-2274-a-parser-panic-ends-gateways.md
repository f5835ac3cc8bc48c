# Bug 2274: an impossible duration ended gateways

**Found by** a model-run tester. Each gateway that tried `max_over_time(errors[1e30])` exited.

**Cause.** The parser's panic is a `BaseException`, which nothing caught.

**Fix.** A panic counts as a query that cannot be parsed, which is sent as it is. Two slips that the tester found nearby are fixed too: `by ("inf")` lost its quotes, and a `label_replace` was repeated without the one from `__name__` inside it.

**Test.** `tests/policy/test_promql.py` and `tests/runbooks/test_scrape_dates.py`.

**Cost.** None for other queries.
