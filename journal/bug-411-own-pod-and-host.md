# Bug 411: a host's signal that named a pod drained the exporter's host

**Found by** a model-run tester of the clients and connectors, by remote write and by OTLP.

**Cause.** For a host's signal, the series' own pod was never looked up.

**Fix.** A listed pod or address that is nearer than the host's label gives the host. A pod that has just left the inventory, or whose name is on several other hosts, is unmatched.
One that was never listed stays with the sender's host, as a node's GPU exporter needs. If the sender names no host or pod, the series is unmatched as before.

**Tests.** The two on a host's signal in `tests/ingest/test_nearest_label.py`.

**Cost.** Such a series is read again when its pod changes in the inventory. None in formats.
