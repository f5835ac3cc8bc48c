# Bug 5032: an edit of one site handed its Kubernetes cluster to another

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** West had east's kubeconfig by mistake, and its drain was rightly blocked. An edit of east's inventory path then let that drain taint east's node.

**Cause.** `sites_by_kubeconfig` worked the owners out afresh from each site's `since`, which any edit of its inventory resets. There were two more ways to the same end. The site with no name always counted as the oldest, so setting the default actuator took a named site's cluster. And unsetting east, or moving its kubeconfig, freed the cluster for west at once.

**Options.** A `since` for each field would have fixed only the first, and changed the snapshot.

**Fix.** The owners are carried from order to order, in the table that the controls already had. A kubeconfig serves a site that is discovered through it. Otherwise it changes hands only by the taker's own order, when its owner no longer names it.

**Test.** `test_a_kubeconfig_passes_to_a_site_only_by_its_own_order_and_only_if_it_is_free` runs seeded orders against a model. The original case passes.

**Cost.** To move a kubeconfig between sites, set the new site last.
