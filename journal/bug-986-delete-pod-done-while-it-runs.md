# Bug 986: `delete_pod` was done while the pod ran

**Found by** a model-run tester, on a real control plane. A wrong node or a mistyped name gave `done`.

**Cause.** A pod on another node was taken for a successor, and a missing name for a pod that had gone.

**Fix.** Only a pod's age shows that it is a successor. A wrong node is refused. A missing pod counts as gone only for the agent, and only under a name that its workload could have given.

**Test.** `tests/actuators/kubernetes/test_own_objects.py`: `test_a_name_that_may_never_have_been_a_pods_is_not_called_gone`. `test_verbs.py`: `test_a_pod_on_another_node_is_neither_evicted_nor_called_gone`.

**Cost.** One read fewer. A pod that moved just before the decision now fails the action, which pages.
