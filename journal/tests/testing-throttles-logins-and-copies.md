# Testing throttles, logins and copies

A model-run tester had under an hour for the ways in and out, and for the fixes of bugs 2001 to 2003, 2013, 2014, 2016, 2062, 2064, 986, 1170, 2280, 2283, 2284 and 2320 to 2322.

## Found

Bugs [2350](../bug-2350-a-throttle-strands-a-stateful-pod.md), [2351](../bug-2351-a-throttle-overwrites-a-persons-limit.md), [2352](../bug-2352-a-waiting-delete-pod-of-two.md), [2353](../bug-2353-an-undo-takes-another-kinds-scale.md),
[2354](../bug-2354-a-new-key-in-the-query.md), [2355](../bug-2355-a-change-of-secret-is-taken-back.md), [2356](../bug-2356-a-copy-from-another-cluster.md) and [2357](../bug-2357-two-items-of-one-scale.md). All came from reading a fix.

## Held

- For 90 s, OTLP gauges, counters, deltas and logs went over TLS, as protobuf and JSON, through 17 kills and 9 pauses. All 10,028 acknowledged records read back with their labels at two machines. Counters whose agents kept restarting fired nothing.
- A stop reached a running action after a change of password.
- An earlier tester's soak of the runner, Kubernetes and receivers ran 289 actions through 16 faults, with none wrong. Only one fault was a partition.

## Not tried

- The fixes of 2002, 2003, 2013, 2014, 2062, 986, 1170, 2283 and 2284 were only read. So were `send`, alerts and the changes to receivers.
- A real OpenTelemetry Collector: a search of Debian and conda-forge found none.

## Leads, from reading

- Bug 2350 should also strand a DaemonSet's pod, and one that the agent's own drain has evicted.
- The runner knows a killed runner's command by its start on the wall clock. After the host's clock steps, an abort may miss it.
- A copy's manifest holds its original's `written-on`. Applying it again should erase the copy's own marks and steps.
- Two scales that 0.8.0 made share one note, so after the upgrade the second undo should find nothing to undo.
- Under an autoscaler, a `scale` of a workload with 0 replicas should be done, where the manual says that it fails.
