# Label parameters and instances: items within one need

**Problem.** Two failed units on a host need two actions, each with its own settling, ladder, veto and undo. A need was a kind and a target, in shards, votes, feeds and workers.

| option | verdict |
|---|---|
| A third field in `Need` | Every map and record grows for policies that use none of it. And nothing could list a target's needs, since labels are known only while they fire |
| The values in the kind's name | The same, and every look-up of a kind must parse it |
| One need, with a level for each *item* | **Chosen.** Only it was built |

A target has one unfinished action at most, so its items could never have had slots side by side. They share one slot and one poll. Votes name the parameters,
and each action's end voids them. What was filed under a kind is filed under kind and item, which for other kinds is the same text.

**Who picks the next item.** The first design had the gate and each replica work out the same order. But that depends on vetoes, holds on hosts and rates, which replicas
do not know. So the arbiter picks, and stores its choice with the target. Replicas check that item on their own evidence.

"The longest firing first" starves the second unit if the first keeps failing under a hold-down. So one that has had the action since it began to fire goes last.

**What it costs.** No head start: a series' labels are kept only once it fires. A dismissal covers all of a target's items of that kind.
At first all healthy items shared one level, which caused bugs [828](bug-828-clear-items.md) and [881 to 884](bug-882-others-series.md).

**A successor that stands in.** An instance that leaves while firing counts against its successor, for rollbacks. With `delete_pod`, that would evict each new pod before its first sample.
So it is off for conditions that an instance's kind reads, as it already was for hosts' kinds.

## Kubernetes

A pod cannot carry the mark of its own deletion, so `delete_pod` marks the workload, with the pod's UID in the same write. `scale` marks the object that it edits,
which may be the autoscaler: an edit and its mark must be one write. A count above `max` is left alone, where the contract's "staying between" would have had a scale-up remove pods.

## Order and bounds

An item that is vetoed, has spent its `rate` or has already had the action goes after its target's others. A veto is listed as a hold on the kind, but covers only the item that a person went against, and `release --kind` ends it for all.
A series that has recovered stays its item's, also after its exporter moves. The last 256 are remembered for each signal and subject.
