# Bug 5092: a recovered target stays drained or throttled

**Found by** model-run testers of 0.10.0, on real processes. All three scripts still fail.

| How it shows | Cause, by reading |
|---|---|
| A repaired node stays drained once kube-state-metrics goes from two replicas to one, and `lost` says that it has stopped reporting | `evidence/sums.py` counts redundant exporters under `max by (node)`, and awaits the one that left |
| With 4,000 tenants, 260 down targets of another job hold every undo | `sum_targets.as_label` writes "any" once elements times down targets pass a million |
| A repaired GPU's host stays drained, if the drain evicted the pod that its series names | `_own_host` in `ingest/subjects.py` gives no host to a series whose pod has left, so its stale marker is lost |

**Open.** No fix was tried. `tests/known_bugs/test_recoveries_unseen.py` has each, with a control. The second scales the limit down, in place of having 4,000 tenants.
