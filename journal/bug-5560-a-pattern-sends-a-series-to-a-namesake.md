# Bug 5560: under a regex `match`, a site's series drained a namesake

**Found by** a model-run tester of the fix of 5030, on real processes.

**How it showed.** East had `k8s_cluster_name=~east|east-.*`, and one sender said `cluster=east`. 0.10.0 drained east's host. After the fix of 5030, the healthy namesake at the site with no name was drained, with no page. With `cluster=~east|`, a series with `cluster=rook-ceph` and `k8s_cluster_name=east` did the same in both. Written with `=`, either match drained nothing.

**Cause.** `SiteRoutes._hinted` looked a cluster's name up in a table of the matches that use `=`.

**Options.** Treating every pattern as `=` is treated would take good series away. Beside a site with `cluster!=east`, one with `cluster=east` and `k8s_cluster_name=eks-17` would have signs of two.

**Fix.** A named site's pattern is tried too, but only on a series that would otherwise fall to the site with no name for want of any sign. A match that only excludes clusters has no claim on a series that it excludes.

**Test.** `test_a_series_that_a_sites_pattern_may_name_reaches_no_namesake`, on every way in.

**Cost.** Such a series is tried against each site that has a pattern. That was not timed. A series whose named label fits one pattern goes to that site, even if another label fits a second.
