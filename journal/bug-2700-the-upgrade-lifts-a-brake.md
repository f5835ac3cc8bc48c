# Bug 2700: the upgrade from 0.8.0 lifted a brake

**Found by** a model-run tester, on real processes. A wrong action, never released.

**How it showed.** A brake with `lifts_after_s: 1800` blocked the reboots of 40 hosts. 37 came back, and the cluster was upgraded. The other three were rebooted 47 s after the recovery. A plain restart kept the brake.

**Cause.** An upgrade keeps a list of the arbiter's fields and drops the rest. 0.8.0 added `brakes`, which lasts, and the list did not follow. The two fields that are still dropped follow from the evidence.

**Fix.** The list has `brakes`. The tester's script passes.

**Test.** `tests/runbooks/test_brakes_across_the_upgrade.py`, which failed without the fix.

**Cost.** None.
