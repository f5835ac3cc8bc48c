# Bug 5205: a machine that restarts calls within a `Retry-After`

**Found by** a model-run tester, on real processes.

**How it showed.** An actuator had answered 429 with `Retry-After: 45`, and 30 actions waited. In four restarts of six, the machine sent it four `execute` calls at once. With no restart there was no call.

**Cause.** This is from reading. A new executor hears of a queue only from its keeper's next announcement, which comes every 2 s. It claims and calls before that.

**Status.** Open. Its test in `tests/known_bugs/test_core_of_0_11.py` is expected to fail.
