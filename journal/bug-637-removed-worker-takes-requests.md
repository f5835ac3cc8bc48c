# Bug 637: a removed worker with no successor still takes requests

**Found by** a model-run tester, on real processes. The machine was not ready, and its status said only that its session had ended. It stored the events that it was sent, and nothing was lost or repeated.

**Cause.** Peers refuse a process only when another answers under its name. Its own gateway never looked for itself in the list of machines.

**Fix.** A worker's gateway that is not in that list answers 503, and its status says why. A stop and the routes for tokens still work there, since they need only the log.

**Test.** `tests/scale/test_changes.py`.

**Cost.** A look through the list for each request on a worker. A pod of the chart refuses until it has listed itself, and was not ready until then anyway.
