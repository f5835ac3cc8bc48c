# Bug 2272: a query of a series' age never fired

**Found by** a model-run tester. `time() - timestamp(beat)` stayed quiet once the heartbeat stopped.

**Cause.** The growing age was dated at the last beat.

**Fix.** A selector under `timestamp` dates nothing. One under `time() -` dates the value only until it is overdue, so that one bad scrape of a live gauge still counts once. What is left undated counts [like a constant](bug-2270-or-vector-0-fails-a-query.md).

**Test.** `tests/runbooks/test_query_shapes.py`.

**Cost.** Such a query also reads every `up`. It was not timed.
