# Bug 369: the upgrade from 0.6.0 forgot a revert that only the inventory showed

**Found by** a model-run tester of the verdicts on versions.

**How it showed.** A person went back from a failing v3 to v2 with no notice. After the upgrade, v4 failed and was rolled back to
v3.

**Cause.** The upgrade recorded the revert as the inventory's only change. The timeline took it for a late echo of v2's first
notice.

**The fix.** The upgrade also records every deploy before an undated one as shown by the inventory.

**Tests.** `tests/evidence/test_upgraded_timeline.py`.

**Cost.** Not timed.
