# 2237. With no `up`, a scraper's `host` blames the scraper's own host

**Found by** the model that fixed [2053](bug-2053-which-up-tells.md). On real processes of 0.8.0, `hw_errors{instance="h21:9400", host="h0"}` drained h0.

**Cause.** Any port but 9100 was taken for a central exporter's, whose series look the same.

**Fix.** Such a series is disputed, unless its target has lately named three hosts or more, and more than there are targets that name this one (`ingest/central_exporters.py`).

| Option | Verdict |
|---|---|
| Dispute all such series | Not built. A central exporter with no `up` would never lead to an action |
| Believe it until a second target names the same host | Not built. A job with one target, or one alert, would still drain the scraper |
| Learn from series with no `job` too | Built. They are of no one target, and the test that a warm reader reads like a fresh one failed |
| **Believe a target that has named three hosts** | Two may be an HA pair of scrapers |

Three scrapers that each add their own `host`, to a job of one or two targets, send just what a central exporter would. Only `up` can tell those apart.

**Test.** `tests/ingest/test_central_exporters.py`, from seeds. On real processes the case now pages, and a central exporter's faulty host is drained.

**Cost.** With no `up`, a gateway disputes a central exporter's first samples of two hosts. If it is known only by alerts, has no `job` or names under three hosts, it pages in place of the action.
Its series are read afresh each time until it has named eight. Not timed.
