# Bug 5400, and a part of 5016: a second cluster that goes unnoticed

**Found by** reading, while bug 5030 was fixed, and from what the manual admits. Each was staged in one process, and none on real processes. All need a store or a sender that several clusters share, with no `match` set.

| Story | Can the input tell? | State |
|---|---|---|
| The series come as JSON Lines | Yes | Fixed as bug 5220 |
| They have no cluster label | No: they equal the own cluster's | A limit |
| Only the other cluster reports on the subject, and the inventory names no cluster | No: a fleet may span clusters | A limit |
| The same, but the subject has the label `cluster=prod` | It shows two stories | Open, 5016 |
| A query with too many selectors to date drops the label | Yes, by asking for each selector's clusters | Open, 5016 |
| Both clusters' series have one exporter's `cluster`, and differ in `k8s_cluster_name` | Yes | Open, 5400 |

**Why they are open.** A row has one mark, the hash of the first cluster label that it has. Preferring the Kubernetes label would settle 5400. But marks last until their subject leaves, so after an upgrade every series with both labels would contest itself. It needs a second mark, or a migration.
Comparing with the inventory's label is a few lines in `Clusters.hear`. But a Node's label `cluster` need not be spelt as Prometheus's external label is, and then a whole healthy fleet would be held. It should count only labels that came from a scrape target, which the gate is not told.

**Tests.** `test_5400_*` and `test_5016_*` in `tests/known_bugs/test_sites.py` are expected to fail.
