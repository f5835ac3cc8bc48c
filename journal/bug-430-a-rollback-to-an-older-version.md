# 430. In one simulated run, the checker wants another version for a rollback

Found by the simulator, when the fix of [393](bug-393-drill-and-a-stale-list.md) gave its seeds other stories.

**How it showed.** `galewatch simulate changes --first 1` failed `ADMISSIBLE`: a rollback of `s3` from v396 went to v260, and the
checker allowed only v273.

**Cause.** The checker's error. Both pods of v273 were firing, and a hold-down blocked its rollback. Two more pods joined, which sent one
sample between them, and then one of the failing two left. A new instance with no whole run does not outweigh a version's past: the one that
left is judged in its place (docs/rollbacks.md). So the gate found v273 failing on two of three, and passed over it, as promised.
The checker counted only the pods that were listed at the next deploy, and so knew v273 only as good or unknown.

**Fix.** `Deploys._with_stand_ins` adds that reading, if every listed instance is failing or new with no whole run. The checker allows
it and does not require it, so a gate that went back to v273 would still pass. `tests/gate/deploys/test_version_cohorts.py` holds the gate to it.
The run's saved record had three violations before, and has none.

**Test.** `test_a_pod_that_left_is_judged_in_the_place_of_one_with_no_whole_run` in `tests/check/test_instances.py`. Two cases failed
before. In three more, passing over is refused before and after.

**Cost.** None to the product.

**Failed attempt.** Requiring that the last pods to leave had all been failing took in a healthy pod of the version before.

Seed 0 failed `MAJORITY` at the same time, and that was the checker's error too: it counted the no of a machine that had been removed.
The gate ends such a machine's session, and its votes with it. `tests/check/test_overturning.py` holds the checker to that.
