# Bug 2051: one scrape made three readings

**Found by** a model-run tester. One bad scrape drained a host. Discovery likewise repeated a frozen API server's node conditions, and a node was power-cycled.

**Cause.** Both dated what they knew at the time of sending it.

**Fix.** [A query's elements are dated by their scrapes](dating-a-querys-answer.md). Node conditions are repeated only after a watch has run to its end, and the Nodes' watch now lasts 10 s. The first fix missed the samples of instances that have left or are not listed yet, which are filed apart. There each date counts once, but spans are not kept.

**Tests.** `tests/runbooks/test_scrape_dates.py` repeats, delays and fails a real Prometheus's answers from a seeded history. It also passed on 2.53.3 and 3.5.3. See too `tests/discovery/test_frozen_source.py` and `tests/runbooks/test_query_evidence.py`.

**Cost.** A run takes as many scrapes as it has samples. The entry above has figures. The shorter watch adds six small requests a minute, and was not timed.
