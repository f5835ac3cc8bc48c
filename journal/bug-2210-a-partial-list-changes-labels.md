# 2210. A partial list of targets changes a host's labels, and so lifts a hold or a `select`

Found by a model-run tester, on real processes.

Under Prometheus discovery, a host's node exporter says `role=web`, and its database job says `role=db`. So the host has no `role`, and is spared by `select: [role=web]`, or by `hold --select role!=web`. Prometheus restarts, and the database job's service discovery answers late. The host becomes `role=web`, and is drained within 9 s, with no page.

Labels go the other way too. All of a host's targets say `role=db`, under `hold --select role=db`. One more exporter with no `role` is added, the label goes, and the host is drained. That follows the manual's words, but a target that says nothing of a label should hardly lift a hold. A partial list alone cannot drop a host's label in this way.

**Cause.** `discovery/prometheus.py:146` (and 170 and 216, for tenants and services) takes `_agreed` of the present list alone. Racks, groups and protection have `_is_kept`, and labels have no memory.

**Runs.** With a real Prometheus 3.5: `select` 2 of 2 (one on 0.8.0), the hold 1 of 1, and the added exporter 1 of 1. After a restart with prompt service discovery, or with an added exporter that had the label, nothing was drained.

**Fix.** An absent target goes on counting for ten minutes, for labels and for all else that is worked out from a subject's targets: see [the design](absent-targets.md).
A target, or a Kubernetes tenant's namespace, that joins without a label no longer takes it away.

**Test.** `tests/discovery/test_absent_targets.py`. The script passes on Prometheus 2.42 and 3.5, also when an outage of 28 s changes the follower.

**Cost.** The design has it.
