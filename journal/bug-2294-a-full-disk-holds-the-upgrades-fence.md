# Bug 2294: one full disk among the first three upgraded members stops all decisions

**Found by** a model-run tester.

**How it showed.** A member's disk had no byte free, and 0.8.0 went on deciding. Once it was the third to be upgraded, a faulty host was not drained in 45 s. The two old members still said `ready`. `disk_full` and `gate_down` paged, the latter for a sound member.
Failed 2 of 2. It passed with room on the disk, and when that member was killed, which is the way out.

**Cause.** Its gate completes the fence, but cannot write the snapshot. `gate/server/half_upgraded.py` lifts a fence only if fewer than three upgraded gates answer, and this one does answer.

**Test.** An expected failure in `tests/known_bugs/test_shared_log_in_mid_upgrade.py`.
