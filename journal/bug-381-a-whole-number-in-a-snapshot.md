# 381. A gate that was restored wrote another snapshot than one that kept running

Found by the project's own tests of restores, after the [new verdicts on versions](bug-150-notice-after-its-rollout.md) had brought it in. It was never released.

**Cause.** One stretch was built with `0` in a field of floats. Decoding makes that `0.0`, which is other bytes, so the two gates' seals would not match.

**Fix.** It is `0.0`, there and in the conversion of stored notices.

**Test.** `tests/simulation/test_restores.py` and `tests/gate/orders/test_random_orders.py` failed on four seeds.

**Cost.** None.
