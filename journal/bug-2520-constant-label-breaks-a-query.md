# Bug 2520: a query that adds a constant label gets no answer

**Found by** a model-run tester, with random queries, and then on real processes. A missed action, in plain use. It came with the fix of bug 2420, and was never released.

**How it showed.** Prometheus answers `sum by (host, kind) (label_replace(errors, "kind", "ecc", "", ""))`, but refused it with 400 once the questions about dates were added. A failing host was not drained. It was drained on 0.8.0, and with a named source label.

**Cause.** `_of_relabelling` in `policy/promql.py` groups the dates by the source label, and so wrote `by ("")`.

**Fix.** An empty source is left out of the grouping. It adds no work.

**Test.** A row of `test_each_element_has_the_oldest_and_newest_scrape_behind_it`, which failed without the fix.
