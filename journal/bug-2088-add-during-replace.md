# Bug 2088: `machine add` jammed a replacement, and barred the way back to 0.5.0

**Found by** a model-run tester. An `add` of the successor's name during a `replace` left it listed as a worker, and every command that could mend that was refused. And after any `add`, 0.5.0 refused `cluster.json`.

**Causes.** `add` looked only at the gate's list, which gets a successor last. The rewritten file had two fields of the reasoner's that 0.5.0 lacks.

**Fixes.** `add` refuses a successor's name or ports. The two commands can still cross, so a successor that the log has taken on may always finish, and then replaces a worker of its name. That also frees a zone that is jammed already.
One function writes `cluster.json`, for bundles too, and leaves those fields out while they have their defaults. Omitting every default would be wrong: 0.5.0 reads a missing `error` as 5%.

**Test.** `tests/gateway/test_changes_of_machines.py`.

**Cost.** One more read of the log's members for each request.
