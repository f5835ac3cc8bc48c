# Bug 2506: among many clusters, a series ignored its own cluster's `up`

**Found by** a model-run tester, on real processes, while trying the fix of bug 2381.

**How it showed.** Twenty clusters scraped one job and address, and sent `up` with their `cluster` label. One's exporter died, which resolved its alert, and the faulty host was undrained.
So it was with six clusters, once the host's own Prometheus had missed 30 scrapes. With three clusters and no gap, the undo waited (one run each).

**Promise.** docs/evidence.md: a series goes by the `up` that names its site.

**Cause.** A series that hears too many others at its address listens only for its owner's `up` from then on. That is its host's, so its site's no longer reached it.

**Fix.** Such a series listens for its site's too (`keys_of` in `native/succession.py`), until its host's is heard, or its site's come too fast for one exporter.

**Test.** `test_its_own_clusters_up_counts_among_many_and_after_a_gap`. In both scenes the undo then waited, and came about 5 s after the exporter's return, with `resolved_for_s: 5`.

**Cost.** One more key for each such series, and one visit for each of its site's scrapes. Not timed at scale.
