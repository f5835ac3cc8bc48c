# Bug 2352: with one of two pods unready, a `delete_pod` blocks the rollback

Found by a model-run tester. [Bug 2322's fix](bug-2322-waiting-delete-pod.md) is incomplete. It was in no release.

`DeletePod.edit` refuses the last ready pod only if the workload wants one. Otherwise it waits for a peer. That holds up the rollback, or the unready pod's own `delete_pod`, which would bring the peer.

On real processes it failed both ways. 0.8.0 passes, and so does this release without the first `delete_pod`. Test: `tests/known_bugs/test_what_actuators_fixes_left.py`.
