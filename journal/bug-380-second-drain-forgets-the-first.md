# Bug 380: resolving a failed second drain forgets the first (open)

**Found by** the model-run tester of causes and rules, on real processes.

**How it showed.** A person drained a host, and asked again with other parameters. That failed, and they resolved it as `failed`. The agent
then drained a service's last host, and an undrain of the first was refused. 0.6.0 merges the second request.

**Cause.** Since the fix of bug 140 the second request runs. `Lifecycle.end` puts its half-done force in the place of the whole one,
and `resolve` drops that.

**Not fixed.** `test_380_*` in `tests/known_bugs/test_witnesses.py` shows it.
