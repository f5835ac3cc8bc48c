# Bug 2437: a prefix from a lost history lifted a newer hold

**Found by** a model-run tester, in one run on real processes, while trying the limits that the manual admits.

**How it showed.** After `recover` and `resume`, a `release` with a prefix from the lost history, and no generation header, lifted a newer hold. The host was drained.

**Cause.** A recovered log grows past the positions that it lost. A bare position was doubted only until the first resume.

**Fix.** It is doubted for as long as the cluster lives, in the gate and in the checker. It counts only if it is under 2 s old, or is exactly where the switch was set. A lost position can still be one of those by chance.

**Test.** `test_an_old_position_with_no_generation_lifts_nothing_after_a_recovery` in `tests/gate/orders/test_late_lifts.py`, which had required the old rule. The tester's scene was not rerun.

**Cost.** In a recovered cluster, a script that sends no header and waits over 2 s gets 409 once, with the prefix to use.
