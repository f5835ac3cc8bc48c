# Bug 5031: unlabelled targets joined a named site

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** Two sites discovered from one Prometheus, with `cluster=~prod|` and `cluster=east`. East had 4 hosts and listed 24, so all four were drained under a budget of 25% and a `keep` rule.

**Cause.** `inventory_of` dropped only the targets that contradict the match. The same mistake let a site with no match list the targets of every site that shared its Prometheus.

**Options.** Requiring every target to fit the match is wrong: the list of targets has no external labels, so a site with a Prometheus of its own would lose all its hosts. Reading the external labels from `/api/v1/status/config` would settle it, but it needs one more path through every proxy, and was not tried.

**Fix.** `discovery/shares.py` gives the targets to `SiteRoutes`, as pushed series are. An unlabelled target is a named site's only if its match allows an empty label, or if nothing shows the list to be shared: no other site reads that server, and no listed target or logged host has the site's label. The logged hosts count because a restarted Prometheus may list the unlabelled job first. A follower starts again when the sites that share its server change.

**Tests.** The tests of targets in `tests/sites/test_whose.py`. The original case passes.

**Cost.** A site whose own Prometheus labels only some targets loses the others, until its match is `cluster=~east|`. That pages, as a held loss or as unmatched telemetry.
