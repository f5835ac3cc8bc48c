# 470. Discovery stays with the old cluster when the kubeconfig names another

Found by a model-run tester, on real processes. **Not yet fixed.**

After `kubectl config use-context`, the inventory was still the old cluster's 150 s later, with no page. The actuator had moved on, and cordoned a protected node of the new cluster. With a restart after the switch, the node was left alone.

**Cause.** Each watch logs in afresh, but goes on from the old `resourceVersion`. An API server takes a version from its future in silence, and only a failure leads to a new list.

**Test.** `test_470_*` in `tests/known_bugs/test_connectors.py`, which is expected to fail.
