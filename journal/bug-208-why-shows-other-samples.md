# 208. An explanation shows other disks' samples, or today's thresholds as the decision's

Found by model-run testers of the clients and of the console. With 24 disks, `why` lacked two of the three bad samples. After a threshold was raised, an older drain looked unfounded.

**Cause.** The scan kept twelve samples for each subject, whatever their variants. And no gate knew which policy had been in force.

**Fix.** Each variant is a series, and those that bear the premise out come first. The gate keeps the positions of the last 1,000 accepted policies, and the gateway reads the right one from the log.
Where none is known, the answer says that it used today's.

**Test.** Two in `tests/operations/test_why.py`. The script passes.

**Cost.** One more read of the log for an explanation, and up to 5 kB in a mark for each new policy. Not timed. A policy from before the upgrade is not on the list, since 0.6.0 did not note which it had accepted.
