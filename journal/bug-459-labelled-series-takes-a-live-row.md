# Bug 459: after an upgrade, a healthy labelled series undrains a faulty host

**Found by** a model-run tester, on real processes.

**How it showed.** A host's unlabelled series, healthy under 0.6.0, fired after the upgrade, and the host was drained. A series with `disk="sdb"` then read healthy, and the host was undrained although the first still read bad.

**Cause.** `await_labels` lets any labelled variant take a plain row for 15 minutes, even once today's gateways have fed it with no labels. Only rows that owed a healthy run at the hand-over are guarded.

**Fix.** Not yet fixed.

**Test.** `test_459_a_healthy_disk_does_not_pay_for_an_unlabelled_series_that_fired_after_the_upgrade`, in `tests/known_bugs/test_upgrades_and_machines.py`, is expected to fail.
