# Bug 1112: in an overload of patches and incidents, orders get 503

**Found by** a model-run [overload](twice-the-load.md). A `resume` was not answered for 67 s.

**Cause.** Nothing held back patches or modest senders, so the gates stayed further behind than an order waits.

**Fix.** Both are [refused by the gates' lag](refusing-by-lag.md), which has the runs and the cost. A `resume` then took 1.4 to 4.1 s, with any retries.

**Test.** `tests/gateway/intake/test_admission.py`.
