# Bug 5245: an upgraded drill refuses its own client, even a stop

**Found by** a model-run tester of the operator's tools, on real processes. It is open, and came with the fix of [bug 5003](bug-5003-a-drill-takes-its-originals-stop.md).

**How it showed.** 0.10.0 recovered a cluster onto new addresses without `--take-over`, which makes a drill. It was given an actuator, resumed and upgraded. `galewatch stop` then got 421 from every machine, and gave up, in two runs of two. A drill that 0.11.0 had made took the stop.

**Cause, by reading.** A gateway takes the drill's number from `cluster.json`, where 0.10.0 did note a drill. The client takes it from `client.json`, where 0.10.0 did not, and so says that it means the original.

**Until it is fixed,** add to `client.json` the `"drill"` that the refusal names.

**Test.** `test_5245_a_drills_own_client_names_that_drill`, which is expected to fail.
