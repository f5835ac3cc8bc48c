# Bug 519: a series' own `tenant` was charged to its `exported_namespace`

**Found by** a model-run reader of the source, with a shared proxy that labels each customer's use.

**Cause.** Prometheus renames only the labels that clash, so a plain `tenant` may be the scraper's or the series' own. It was always taken for the scraper's.

**Fix.** The target's `up` decides, and with none the series is [disputed](labels-that-disagree.md).

**Test.** `tests/ingest/test_disputes.py`.

**Cost.** A scraper that adds a `tenant` other than its own namespace, and sends no `up`, now pages where it used to be read rightly.
