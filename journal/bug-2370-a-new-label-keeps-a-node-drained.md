# Bug 2370: the actuator's new label kept a node drained

**Found by** rerunning the case of an earlier bug. It came from the fix of bug 2016, and was in no release.

**How it showed.** Node metrics carried their Node's labels. A drained node was repaired, and was never undrained.

**Cause.** A drain now also writes `galewatch.io/written-on`, which began a new series. Only two of the actuator's labels were known to leave a series the same.

**Fix.** All labels under `galewatch.io/` do, but for `protected`, which people set.

**Test.** `test_the_actuators_label_leaves_a_series_in_its_family` in `tests/ingest/test_nearest_label.py`.

**Cost.** None.
