# Bug 986: `delete_pod` is done, saying "had gone already", while the pod runs

**Found by** [a model-run tester](tests/testing-holds-retention-and-verbs.md), on a real API server. It was in no release.

**Cause.** A pod whose node was not `host` was taken for a successor. So if the inventory names hosts by address, or a person mistypes one, nothing was evicted and the action was done.

**Fix.** It counts as a successor only in a StatefulSet, and if `host` names another node. Otherwise the action is refused, with both names.

**Test.** `test_a_pod_on_another_node_is_neither_evicted_nor_called_gone`, in `tests/actuators/kubernetes/test_verbs.py`.

**Cost.** It is refused if a pod of a StatefulSet has moved and its old node has been deleted. An `instance` that never named a pod still reads as gone, since the API server keeps no record of deleted pods.
