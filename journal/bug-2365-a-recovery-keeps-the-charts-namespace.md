# Bug 2365: a drill in another namespace overwrites the original's Secrets

**Found by** a model-run tester.

**How it showed.** A chart's cluster ran in `ops`. Its backup was recovered into a copy of DIR, with `--node` addresses in `drill`. That copy's `machine secrets` printed Secrets for `ops`, under the original's names.
The next original pod to restart moved its data to `before-GENERATION`, and was not ready in 25 s. Pods were processes with the chart's arguments, and Secrets were files.
Failed 2 of 2, and once on 0.8.0. It passed with the namespace edited by hand in the copy's `cluster.json`.

**Cause.** `cli/recover.py` replaces the machines but keeps `chart`, from which `machine secrets` takes the namespace.

**Fix.** With `--node`, the chart's namespace and release are read from the machines' addresses. If they are no chart's, the folder has none, and `machine secrets` refuses it.

**Test.** `tests/recovery/test_damaged_and_old_backups.py`.

**Cost.** None.
