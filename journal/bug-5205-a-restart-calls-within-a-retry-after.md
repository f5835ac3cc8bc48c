# Bug 5205: a machine that restarts calls within a `Retry-After`

**Found by** a model-run tester, on real processes.

**How it showed.** An actuator had answered 429 with `Retry-After: 45`, and 30 actions waited. In four restarts of six, the machine sent it four `execute` calls at once. With no restart there was no call.

**Cause.** This is from reading. A new executor hears of a queue only from its keeper's next announcement, which comes every 2 s. It claims and calls before that.

**Fix.** Before its first step, an executor asks every member which queues it keeps, and what is left of their pauses.

**Test.** `test_5205_*` in `tests/executor/test_queue_service.py`.

**Cost.** A new executor starts up to a second later if a member hangs.

**A first fix was not enough.** It asked only for the queues that members keep, and the tester's script still saw two calls after one restart of three. A queue lives in its keeper's memory, and a new one took a pause only with a fresh 429.
So members also tell of the pauses that they have heard of, and a queue takes a longer pause from any executor that asks it.
