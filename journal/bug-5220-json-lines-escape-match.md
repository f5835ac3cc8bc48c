# Bug 5220: JSON Lines escape `match` and `two_clusters`

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** With `match cluster=prod`, lines labelled `cluster=staging` drained prod's healthy namesake, and staging's look-alike held back a failing host. With no `match`, a host on which both clusters reported was drained, and `two_clusters` did not page. The same series by OTLP were handled rightly.

**Cause.** `SiteRoutes.give_whole_ids` asks `is_foreign` only for a named site, and `post_events` calls it only if a named site or a site's signal exists. `SeriesIndex._plain_variants` gives plain events no cluster mark.

**Fix.** Every body of lines goes through `SiteRoutes`. `rows_of_events` stores another cluster's events as unread, counts them, and gives the rest their clusters' marks by the function that the other routes use. `policy test` read unread lines again with no match, so it calls the same. The checker now notes a cluster for any labelled sample.
The marks are added after the rows are made. In `_hash_labels` they would have been cached, but that knows no match, and a pattern's row overwrites its kinship later.

**Tests.** `tests/runbooks/test_two_clusters.py` has the route `lines`, and `tests/sites/test_whose.py` compares all routes.

**Cost.** Under a `match`, a body with labelled lines is decoded whole, as at a named site. Bodies of plain lines keep the native path. These are microseconds of processor time to make one line's row, in one process, as the best of nine at a load average of 105:

| Body | Before | With no `match` | With one |
|---|---|---|---|
| 10 plain lines | 1.5 | 1.7 | 1.9 |
| 10,000 plain lines | 0.08 | 0.08 | 0.13 |
| 10 lines with `cluster` | 11 | 12 | 12 |
| 10,000 lines with `cluster` | 1.5 | 2.2 | 3.8 |

Working out each line's mark afresh cost 3.0 and 5.0 in the last row, so a body now does it once for each cluster.

**Not changed.** A gateway may use the old `match` for a moment after the order is answered, on any route. Counting that order as an edit would change the ledger's state, which members of 0.10.0 compute too.
