# Bug 2271: one bad scrape of an ended series made a run

**Found by** a model-run tester. Under `max by (host)`, a series read bad once and ended with no stale marker, and its host was acted on.

**Cause.** Prometheus uses the value for five minutes, and each scrape of a sibling dated it anew.

**Fix.** A query that mixes series is sent with a copy of itself, in which each plain selector, `irate`, `idelta` and short `last_over_time` keeps only series with a fresh sample. If the two values lie on different sides of one of the signal's thresholds, the answer is no new reading. The fold also remembers what it has counted when a row falls silent.

A first fix waited only in a `max` or `min`, and whenever the values differed. For a sum that would mean silence after each pod's end. Reporting the live copy's value instead would give wrong totals where a series is only slow. Functions such as `rate` and `increase` are left alone: they spread one scrape over their range on a live series too.

**Test.** `tests/runbooks/test_query_shapes.py`, on a real Prometheus. `test_scrape_dates.py` checks that each of its queries answers the same when written out again.

**Cost.** Such a series is unknown until Prometheus drops the ended one, and Prometheus evaluates the query twice. Three requests each for `sum by (host)` took 6 to 15 ms over 40 series, against 5 to 13 without the copy. Over 10,000 they took 1.3 to 2.2 s, against 0.6 to 0.9, and 0.1 for the bare query that 0.8.0 sent. The load average was 65 to 70.
