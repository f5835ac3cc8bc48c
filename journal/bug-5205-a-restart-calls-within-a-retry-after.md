# Bug 5205: a machine that restarts calls within a `Retry-After`

**Found by** a model-run tester, on real processes.

**How it showed.** An actuator had answered 429 with `Retry-After: 45`, and 30 actions waited. In four restarts of six, the machine sent it four `execute` calls at once. With no restart there was no call.

**Cause.** This is from reading. A new executor hears of a queue only from its keeper's next announcement, which comes every 2 s. It claims and calls before that.

**Fix.** Before its first step, an executor asks every member which queues it keeps, and what is left of their pauses.

**Test.** `test_5205_*` in `tests/executor/test_queue_service.py`.

**Cost.** A new executor starts up to a second later if a member hangs.

**What is left.** A queue lives in its keeper's memory. If the keeper itself restarts, it hears of the pause only when another executor that has a call waiting asks it, which takes about a tenth of a second. That race was not staged.
