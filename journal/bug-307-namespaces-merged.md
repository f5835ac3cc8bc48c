# Bug 307: Prometheus discovery made one service of prod/web and staging/web

**Found by** the model-run tester of clients and connectors.

**How it showed.** Staging's pod passed for a peer, and the host of prod's only pod was drained.

**Cause.** A `service` label was the id, whatever the namespace.

**Fix.** A name that several namespaces have is `NAMESPACE/NAME`. A service that is already listed keeps its id, with its versions
and holds, and only the newcomer is qualified. So telemetry now prefers `NAMESPACE/NAME` to `NAME` where both are ids.
Qualifying every service was rejected: it would break every deploy hook that works today.

**Tests.** `test_services_of_one_name_in_two_namespaces_are_two_and_keep_their_ids` in `tests/discovery/test_partial_targets.py`.
The script passes on a real Prometheus.

**Cost.** A service that 0.6.0 had merged is split, and its notices and holds must use the new ids. See [partial lists](partial-target-lists.md).
