# Bug 386: a pod on a deleted node passed for a ready peer

A lead of a model-run tester, shown on a real control plane.

## How it showed

A drain evicted a workload's last real pod.

## Cause

A deleted node's pods say that they are ready until they are collected, about a minute later. The search for a peer took a missing node for one that was not being drained.

## Fix

A pod whose node is gone is no peer.

## Test

`test_a_pod_whose_node_was_deleted_is_no_peer` in `tests/actuators/kubernetes/test_last_pod.py`.

## Cost

None: the node was read already.
