# Bug 916: an executor's last check misses a hold on an instance's host

**Found** by the model that built selector holds, while listing every effect of a plain hold. It was never released.

**Cause.** Just before a call, an executor asks the log for its newest order about the target or the action. An instance's target is its service.
So a hold on its host that was acknowledged while the executor waited for its gate did not stop the call.

**Fix.** The executor also asks about the action's `host` parameter.

**Test.** `test_an_order_that_comes_while_it_waits_for_the_gate_is_seen`, in `tests/executor/test_permits.py`.

**Cost.** One more hash for each call.
