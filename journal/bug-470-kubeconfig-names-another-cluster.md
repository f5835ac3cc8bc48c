# 470. Discovery stayed with the old cluster when the kubeconfig named another

Found by a model-run tester, on real processes.

After `kubectl config use-context`, the inventory was still the old cluster's 150 s later, with no page. The actuator had moved on, and cordoned a protected node of the new cluster. With a restart after the switch, the node was left alone.

**Cause.** Each watch logs in afresh, but goes on from the old `resourceVersion`. An API server takes a version from its future in silence, and only a failure leads to a new list.

**Fix.** A watch that finds another server's address than its list's lists again. A name or a load balancer that is moved to another cluster is not noticed, unless its certificate or a watch fails.

**Test.** `test_the_inventory_follows_a_kubeconfig_to_another_cluster`. In the tester's script the inventory followed after 36 s.

**Cost.** None.
