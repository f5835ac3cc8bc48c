# Bug 534: storage daemons blocked every drain

Found by a model-run tester, from Rook's reports.

**Cause.** Each daemon is a Deployment of one, so both the `keep` rule and the actuator took it for a workload's last pod.

**Fix.** Three or more workloads of one pod, which are all that a disruption budget selects, are a pool. Discovery marks them
`redundant`, which `keep` skips. The actuator evicts one only while another serves, and the budget decides how many may be down.

| Option | Why not |
|---|---|
| A label that exempts a workload | The default would stay wrong |
| One service for the pool | Each Deployment has its own versions and rollbacks |
| `redundant` only while the budget allows a disruption | A second faulty node would not even be closed, and its other pods would stay |
| Any shared budget | A chart's one budget often covers an application and its only database |

**Test.** `tests/discovery/test_pools.py`, and `tests/actuators/kubernetes/test_last_pod.py::test_a_daemon_is_evicted_only_while_another_under_its_budget_serves`.

**Cost.** One more watch, and a new right. Without the right there are no pools. Three unrelated workloads of one pod under one budget
look just like a pool, and are treated as `kubectl drain` treats them.
