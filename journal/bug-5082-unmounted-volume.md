# Bug 5082: a volume that nothing mounts barred every rollback

**Found by** a model-run reviewer, on a real control plane. It was new in 0.10.0.

**How it showed.** A chart listed a volume whose ConfigMap exists only with a feature on. Three rollbacks failed with "cannot start without the ConfigMap", and the bad version stayed.
A pull secret named `[]`, as Helm renders an empty list, failed them with "is not a Kubernetes name".

**Cause.** Every listed volume counted as needed, although the kubelet skips those that no container uses. And an impossible name raised an error where it should have been an answer.

**Fix.** A volume counts only if a container mounts it or takes it as a device. Claims count either way, since the scheduler waits for all of them.
An impossible name is certainly absent, and a pull secret with one is ignored: the version has always done without it.

**Tests.** `test_5082_*` in `test_templates_that_cannot_start.py`, and the seeded test of rollbacks in `test_leaving_alone.py`. The older tests' volumes were not mounted, which hid this, and now they are.
No kubelet or scheduler ran in them.

**Cost.** Fewer look-ups. A volume that only an injected sidecar mounts was no longer checked, which was [bug 5600](bug-5600-a-volume-that-a-sidecar-mounts.md).
