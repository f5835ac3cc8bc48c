# Bug 2355: a machine kept sending a secret that had been withdrawn

**Found by** a model-run tester, who changed an actuator's secret and changed it back, under one unfinished action. It came with the fix of bug 2011.

**Cause.** A former setting borrowed its successor's login, and kept it when it became the present setting again.

**Fix.** A present setting always uses its own login.

**Test.** `tests/executor/test_changed_keys.py`.

**Cost.** One look through the actuators' settings for each call. Not timed.
