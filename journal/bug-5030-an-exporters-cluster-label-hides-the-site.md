# Bug 5030: an exporter's own `cluster` label sent its series to another site

**Found by** two model-run testers, on real processes, just after 0.10.0.

**How it showed.** East had the match `k8s_cluster_name=east`. Its Ceph exporter adds `cluster="rook-ceph"`. East's fault drained the healthy namesake at the site with no name. With `?site=east` the samples were dropped uncounted, and so was a look-alike, so a host under test was drained. A database cluster named `east` at west drained east's host.

**Cause.** `fits`, `is_foreign` and `SiteRoutes.fitting` each read any matcher on a cluster's label through `cluster_of`, which takes the first of three spellings, even when the named one is there.

**Options.**
- *Prefer the named label, and otherwise any spelling.* That passes the case. But a series with no external label, from a database named `east`, still goes to east.
- *Read only the named label.* Then OTLP's `k8s.cluster.name=east` misses a site with `cluster=east`, and lands on the unnamed site's namesake.
- *Chosen:* the two Kubernetes spellings always name a Kubernetes cluster, so they stand in for each other and for `cluster`. A bare `cluster` stands in for nothing. Where it, or an outranked Kubernetes label, names a site, the input fits two stories, so the series is unmatched and pages.

**Fix.** `site_match.value_of` is the only reader of a match's label, and `SiteRoutes` applies it for every way in and for discovery. A series that contradicts the match of its own `?site=` is now unmatched on every route, as it already was in JSON Lines. One that a match ignores is counted in `status` and in `ignored_events_total`. One that lacks the match's label, and has a `cluster` that the match would refuse, used to be dropped. It is now read with the mark `MIXED`, so its look-alike holds and its fault pages as `two_clusters`.

**Tests.** `tests/sites/test_whose.py` draws seeded series, and sends each by five routes and through discovery. The original case passes.

**Cost.** A series' site is worked out once and kept, so samples pay nothing. A sender that said `cluster=east` to a site with the match `k8s_cluster_name=east` now pages until the two agree.

**What is left.** With no `match`, `two_clusters` still compares only the first spelling. That is bug 5400.
