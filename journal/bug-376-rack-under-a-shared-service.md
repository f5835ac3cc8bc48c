# Bug 376: a rack's outage rolls back a service that its neighbours depend on (open)

**Found by** the model-run tester of causes and rules, on real processes.

**How it showed.** All services depended on `auth`, which had four of six instances in one rack. Every instance in that rack failed, and
none elsewhere. auth's innocent deploy was rolled back. Without the dependencies, and on 0.6.0, the rack is blamed.

**Cause.** Since the fix of bug 175, `_Inquiry._place` sets aside each failing neighbour that depends on the service, even one that
fails only in that place.

**Not fixed.** `test_376_*` in `tests/known_bugs/test_witnesses.py` shows it.
