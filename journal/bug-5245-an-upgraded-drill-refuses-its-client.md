# Bug 5245: an upgraded drill refuses its own client, even a stop

**Found by** a model-run tester of the operator's tools, on real processes. It came with the fix of [bug 5003](bug-5003-a-drill-takes-its-originals-stop.md).

**How it showed.** 0.10.0 recovered a cluster onto new addresses without `--take-over`, which makes a drill. It was given an actuator, resumed and upgraded. `galewatch stop` then got 421 from every machine, and gave up, in two runs of two. A drill that 0.11.0 had made took the stop.

**Cause, by reading.** A gateway takes the drill's number from `cluster.json`, where 0.10.0 did note a drill. The client takes it from `client.json`, where 0.10.0 did not, and so says that it means the original.

**Fix.** A drill that 0.10.0 made has the number 0, as its clients say. It is known by its `cluster.json`, which names no signs of the original's archive. Such a drill keeps bug 5003, since its token is the original's too, so make a new one.

**Test.** `test_5245_a_drills_own_client_names_that_drill`.

**Cost.** None.
