# Bug 654: a resolved look-alike never ends on a host whose series are all short-lived (open)

**Found by** a model-run tester, on real processes.

**Cause.** A resolved alert is believed once one of its subject's series has gone on for `resolved_for_s`. A GPU's series begins afresh with each job, so on a host that has
no other series, and only shorter jobs, none does. The drain waits, and `outlived` pages. Any steady series of that host ends the wait.

**Test.** `tests/known_bugs/test_short_lived_series.py`.
