# Bug 988: a hold that expires lets a policy drop one that does not

**Found by** [a model-run tester](tests/testing-holds-retention-and-verbs.md), by reading the code. It was in no release.

**Cause.** A policy may drop a held kind if a hold on all kinds covers the same target. That rule is older than expiry, so a hold of a minute passed for one with no end. The renamed kind still began in shadow mode.

**Fix.** The wider hold must last at least as long.

**Test.** `test_a_kinds_hold_is_dropped_only_under_one_that_lasts_as_long`, in `tests/gate/orders/test_holds.py`.

**Cost.** None.
