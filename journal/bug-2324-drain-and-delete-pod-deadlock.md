# Bug 2324: a drain and a `delete_pod` waited for each other

**Found by** a model-run tester. A workload had two ready pods, and one's node was drained just as the other was to be deleted. All four such workloads stuck, and paged. It came with [the guard](one-guard-for-evictions.md).

**Cause.** Neither action relied on the other's pod, and only drains took turns.

**Fix.** A `delete_pod` takes a turn too: the version of the list of nodes, read after its mark. Two that read the same one go by their workloads' versions, so those on a pool's members take turns as well.

| Option, not built | Why not |
|---|---|
| Withdraw the `evicting` label while there is no peer | One machine could withdraw it while another's eviction is on its way |
| Only the workload's version as the turn | Nodes and workloads may be in different stores, whose versions cannot be compared |

**Test.** `tests/actuators/kubernetes/test_turns.py`: in 300 seeded interleavings, exactly one ready pod is left.

**Cost.** One list of one node, and one write, for each `delete_pod`. Not timed. The actuator now needs `list` on nodes, which discovery had already.
