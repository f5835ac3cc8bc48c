# Bug 2426: a person's second rollback of a version is overruled

**Found by** a model-run tester, on real processes. Missed order, with a page.

**Promise.** docs/kubernetes.md: Galewatch does not fight you. Giving way once is meant for the agent's own rollbacks.

**How it showed.** A person rolled v2 back, deployed it again, and then ordered the same rollback. Nobody touched the workload after that. The order failed with "someone put version 'v2' back", v2 went on running, and the agent's rollbacks were vetoed.

**Cause.** `actuators/kubernetes/rollback.py`, line 53, gives way whoever asked. It does not look at `by_person`.

**Runs.** Two runs of two on a real control plane. With v3 as the second deploy, the order was done. 0.8.0 has it too.

**Fix.** Only the agent's rollback gives way.

**Test.** `tests/actuators/kubernetes/test_beside_people.py`.

**Cost.** None.
