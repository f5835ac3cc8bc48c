# Bug 2270: `or vector(0)` failed a query

**Found by** a model-run tester. With only the constant left, the query paged as failing, and undos were blocked.

**Cause.** An element with no scrape behind it was dropped, and an answer of only those was a failure.

**Fix.** An element with no labels but those that the query can give a constant is kept. It is a new reading when every target has been scraped again, going by `up`, or after the assumed scrape interval. Counting it at each answer would let one failed scrape make a healthy run. The assumed minute never made a run under a short `unknown_after_s`, so there it is half of that. An answer whose series have all ended still pages, but is stored as empty, so it holds up no other host's undo.

**Test.** `tests/runbooks/test_query_shapes.py` and `tests/gateway/test_query_turns.py`.

**Cost.** Such a query also reads every `up`. It was not timed.
