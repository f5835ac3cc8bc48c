# Bug 945: a leader that reaches too few disks with room holds on while marks commit

**Found by** seed 371 of the simulator's `retention` scope, the first in which the log alone gets a steady stream of marks.

**Cause.** A follower told its leader that it could do better only once nothing was committing. But marks commit from the reserves.
So a full leader that was cut off from a third member with room went on refusing every event.

**Fix.** Followers say so once no position has committed for 1.5 s. My first try was to say so always. Leadership then bounced among disks that had just filled,
and 12 of 700 `log` seeds never committed their stop.

**Test.** `tests/log/storage/test_full_disks.py::test_it_gives_way_although_marks_keep_committing_from_the_reserves`

**Cost.** One comparison for each commit.
