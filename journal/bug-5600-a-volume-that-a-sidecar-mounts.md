# Bug 5600: a rollback stopped the only pod for a volume that an injected sidecar mounts

**Found by** a model-run tester, on a real control plane with a mutating webhook. The fix of [5082](bug-5082-unmounted-volume.md) caused it, and no release has it.

**How it showed.** A template listed a ConfigMap's volume that only a mesh's sidecar mounts. A bad release renamed the ConfigMap, and the deployer pruned the old one.
With `maxSurge: 0` the rollback stopped the only pod, and its successor could not start. 0.10.0 refuses and pages. With the ConfigMap kept, the rollback was done.

**Cause.** A volume counted only if a container of the template mounts it. A webhook adds containers to the pod, and the template shows none of them.

**Fix.** If the template has an unmounted volume, the workload's pods are read. A container that neither template has was injected, and what it mounts counts.
Where there is such a container, so does a volume that the present template has dropped, since no pod can show who mounted it.
Doubting every unmounted volume was the other option. That would refuse rollbacks where nothing is injected at all.

**Test.** `tests/actuators/kubernetes/test_injected_sidecars.py`.

**Cost.** One more list of pods for such a template. It was not timed.

**Not covered.** A webhook that adds a mount to the template's own container, and a bad release that also turns injection off.
