# Bug 5220: JSON Lines escape `match` and `two_clusters`

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** With `match cluster=prod`, lines labelled `cluster=staging` drained prod's healthy namesake, and staging's look-alike held back a failing host. With no `match`, a host on which both clusters reported was drained, and `two_clusters` did not page. The same series by OTLP were handled rightly.

**Cause.** `SiteRoutes.give_whole_ids` asks `is_foreign` only for a named site, and `post_events` calls it only if a named site or a site's signal exists. `SeriesIndex._plain_variants` gives plain events no cluster mark.

**Fix.** Every body of lines goes through `SiteRoutes`. `rows_of_events` stores another cluster's events as unread, counts them, and gives the rest their clusters' marks by the function that the other routes use. `policy test` read unread lines again with no match, so it calls the same. The checker now notes a cluster for any labelled sample.
The marks are added after the rows are made. In `_hash_labels` they would have been cached, but that knows no match, and a pattern's row overwrites its kinship later.

**Tests.** `tests/runbooks/test_two_clusters.py` has the route `lines`, and `tests/sites/test_whose.py` compares all routes.

**Cost.** Under a `match`, a body with labelled lines is decoded whole, as at a named site. Bodies of plain lines keep the native path.

**Not changed.** A gateway may use the old `match` for a moment after the order is answered, on any route. Counting that order as an edit would change the ledger's state, which members of 0.10.0 compute too.
