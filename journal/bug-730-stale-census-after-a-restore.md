# Bug 730: after a restore, a wide target's count of failing instances never changes

**Found by** a test of head starts on a wide service. It was in no release.

**Cause.** The split of `observations.py` gave the kept censuses two holders. `restore` and `drop` replaced only one of them, so changes went to the old ones.
A target with over 16 series then kept its first count. The split was checked by a replay's digests, and a replay has no restore.

**Fix.** `Observations._count_afresh` is the only place that replaces them.

**Test.** `tests/gate/deploys/test_censuses.py`. **Cost.** None.
