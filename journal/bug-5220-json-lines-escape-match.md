# Bug 5220: JSON Lines escape `match` and `two_clusters`

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** With `match cluster=prod`, lines labelled `cluster=staging` drained prod's healthy namesake, and staging's look-alike held back a failing host. With no `match`, a host on which both clusters reported was drained, and `two_clusters` did not page. The same series by OTLP were handled rightly.

**Cause,** by reading. `SiteRoutes.give_whole_ids` asks `is_foreign` only for a named site, and `post_events` calls it only if a named site or a site's signal exists. `SeriesIndex._plain_variants` gives plain events no cluster mark. The test covers only the first of these.

**State.** Open. `test_5220_*` in `tests/known_bugs/test_connectors.py` is expected to fail.
