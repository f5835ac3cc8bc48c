# Bug 2394: `recover --node` writes a cluster that cannot start

**Found by** a model-run tester, on real processes.

**How grave.** Grave: no recovery onto new machines works. Regression, from the fix of 2365.

**Promise.** O10, and step 3 of docs/recovery.md.

**Trigger.** `recover` is given `--node`, with machines that are not the Helm chart's. It succeeds. `machine bundle` and `up` then refuse `cluster.json`, for its `"chart": null`. Deleting that key by hand mends it.

**Cause.** `cli/recover.py:83` stores `Chart.of`'s `None` in a field that takes a `Chart` or `UNSET`. The test of 2365 passes if `machine secrets` fails.

**Runs.** It failed in each run with `--node`. It passes without, and 0.8.0 starts its drill.

**Fix.** It leaves the field unset.

**Test.** `tests/recovery/test_named_machines.py`.
