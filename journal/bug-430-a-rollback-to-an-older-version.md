# 430. In one simulated run, the checker wants another version for a rollback

Found by the simulator, when the fix of [393](bug-393-drill-and-a-stale-list.md) gave its seeds other stories.

**How it showed.** `galewatch simulate changes --first 1` failed `ADMISSIBLE`: a rollback of `s3` from v396 went to v260, and the
checker allowed only v273. Any later change may give that seed another story.

**Cause.** Not traced. It may be in the gate or in the checker.

Seed 0 failed `MAJORITY` at the same time, and that was the checker's error: it counted the no of a machine that had been removed.
The gate ends such a machine's session, and its votes with it. `tests/check/test_overturning.py` holds the checker to that.
