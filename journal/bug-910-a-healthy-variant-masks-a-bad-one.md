# Bug 910: a healthy series makes a version seem well, though another had only bad samples

**Found by** the checker (`358 labels holes`).

**Cause.** Of an instance's variants, the verdict took the one that ranked highest, and "well" ranked above "all bad, and too few to fire". So a healthy `route=health` allowed a rollback to a version that was in doubt.

**Fix.** An instance is well only if all its variants are. The exception is an HA pair's other view of the same series, whose healthy samples are that series' own.

**Test.** `tests/evidence/test_releases.py`. **Cost.** One more pass over an instance's variants in a verdict, not measured.
