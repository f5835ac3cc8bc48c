# Bug 2271: one bad scrape of an ended series made a run

**Found by** a model-run tester. Under `max by (host)`, a series read bad once and ended with no stale marker, and its host was acted on.

**Cause.** Prometheus uses the value for five minutes, and each scrape of a sibling dated it anew.

**Fix.** A `max` or `min` of a selector waits for an overdue series while the fresh ones alone would give another value. That was not enough, since the fold forgot what it had counted when a row fell silent. It now remembers.

**Left open.** Sums and other expressions. Waiting there would silence a sum after each pod's end, and leaving overdue series out would give wrong totals where they are only slow.

**Test.** `tests/runbooks/test_query_shapes.py`, and `tests/known_bugs/test_lingering_series.py` for the rest.

**Cost.** Such a series is unknown until Prometheus drops the ended one, and its selector is read four more times. It was not timed.
