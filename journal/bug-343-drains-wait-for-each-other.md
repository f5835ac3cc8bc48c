# Bug 343: two drains waited for each other

Found by a model-run tester of orders, rules and effects, on a real control plane.

## How it showed

Two faulty nodes each held one of a workload's two ready pods. Neither pod was evicted, though one eviction was safe.

## Cause

The fix of 179 took no pod on a node under a drain for a peer, with no tie-break.

## Fix

With its list of pods, a drain stores its turn: the `resourceVersion` at which it read its marked node. It may rely on
a pod whose node has a later turn. A drain looks for peers only after that read, so it sees the mark of every drain with
an earlier turn, and reliance cannot form a ring.

Ordering by fence was rejected. The lower fence may be marked later, after the other drain has already chosen a peer on
its node, and then both would evict.

## Test

`test_two_drains_neither_rely_on_each_others_pods_nor_wait_for_each_other` in `tests/actuators/kubernetes/test_last_pod.py`. It
replaces a test that required both drains to wait.

## Cost

One more annotation on a node that is being drained. It assumes that the nodes' versions are rising numbers, as they are
on etcd. With one that is not a number, both drains wait and page. Time was not measured.
