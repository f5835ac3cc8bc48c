# Bug 2235: samples that 0.8.0 stored expired early

**Found by** the fix of [bug 2002](bug-2002-retention-strips-labels.md), which left it.

**How it showed.** Under retention, such a sample read 410 up to 15 minutes before its time.

**Cause.** It points at labels in an earlier segment, which expired by its own age.

**Fix.** The leader waits 15 minutes longer before it expires a segment from before the upgrade's hand-over. The ledger's rule is unchanged, so members of 0.8.0 still agree with it. Labels that 0.8.0 deleted before the hand-over are gone, and their samples read 410.

**Test.** `tests/log/test_expiry_after_an_upgrade.py`. It replaces an expected failure that deleted the labels by hand. It was not run on real processes.

**Cost.** Fifteen more minutes of log, once.
