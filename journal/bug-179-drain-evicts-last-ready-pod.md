# Bug 179: a drain evicted a workload's last ready pod

Found by a model-run tester of Kubernetes, discovery and paging, and one of field reports.

## How it showed

The peer failed before the listing or during the first round, or the workload was a bare ReplicaSet, or a Job's pod with
the same labels passed for a peer. Each drain was `done`, with no ready pod and no page.

## Cause

Only pods that had a peer at the listing were guarded, only from the second round, only for two kinds of owner, and
peers were found by selector.

## Fix

The list of covered pods is gone. Before every eviction of a ready pod that restarts always, `owners.py` finds a ready
pod of the same owner, by UID, on a node that is not being drained. It reads that pod again beside the node, and the
eviction must leave within 3 s of those reads. A pod that was not ready is evicted on condition that it has not changed.
Kubernetes cannot make an eviction conditional on another pod, so a peer can still fail within those 3 s.

## Test

`tests/actuators/kubernetes/test_last_pod.py`, on a real control plane. Its seeded test changes readiness between the
evictions of two drains.

## Cost

A drain now waits, and pages, for a workload's only pod, also if a person asked for it or the policy has no `keep`. Each
round makes up to five reads for each workload, and each eviction one more than before. Time was not measured.
