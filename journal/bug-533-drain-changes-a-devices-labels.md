# Bug 533: a repaired GPU node stayed cordoned, because the drain had changed its series' labels

**Found by** a model-run tester of public reports. NVIDIA's exporter labels a GPU's series with the pod, namespace and container that use it.

**Cause.** A successor could differ in `pod`, but not in `namespace` or `container`. So the idle GPU's series paid no debt, and the old one was paged as lost.

**Fix.** On a host's series that names a device, the workload's labels are no part of its family (`Scrapers.users_among`). To leave them out of every family would widen bug 363:
with no device named, a namespace may be all that tells two exporters apart. With one, two series of one job are about the same thing.

A run on real processes then still paged that the node had stopped reporting. Prometheus sends the new series before the old one's stale marker, and the host counted as silent
until the new one had a whole run. Now it does so only at the silence limit (`is_taking_over` in `native/table.c`).

**Test.** `tests/evidence/test_device_users.py`.

**Cost.** Such a series keeps its identity at the upgrade, and takes its new family when it is next heard. One that fired and ended before the upgrade has no successor after it, and pages `lost`.
One set operation when a host's series is first read. Not timed.
