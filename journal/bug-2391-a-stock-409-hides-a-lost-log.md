# Bug 2391: a framework's stock 409 hides a lost log

**Found by** a model-run tester, on real processes.

**How grave.** Medium: it needs snapshots put back. Regression, from the fix of 632.

**Promise.** K30, and docs/actuators.md: a 409 that "gives no reason" stops all actions.

**Trigger.** A webhook follows 0.8.0's contract, and its 409 has its framework's stock JSON, in the shape of Spring Boot's or RFC 9457's. Snapshots lose a drain and a stop. The refused fence only holds that host, and another is drained under the lost stop.

**Cause.** `_conflict_in` (`actuators/webhook.py:163`) takes any leftover letter for a reason: a timestamp's `T`, `/execute`, or `about:blank`.

**Runs.** It failed with each of the two bodies. It passes with `{}`, and on 0.8.0.

**Fix.** In JSON, only a few named fields can give a reason.

**Test.** `tests/executor/test_stock_refusals.py`.
