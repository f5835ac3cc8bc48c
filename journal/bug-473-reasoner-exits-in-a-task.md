# 473. A reasoner that exits in a task of its own ends the replicas

Found by a model-run tester, on real processes. **Not yet fixed.**

A Python reasoner called `sys.exit` under `asyncio.wait_for`, for one host. The replicas were started 45 times in 80 s, and unrelated drains took up to 10 s. With an ordinary exception there, nothing restarted.

**Cause.** The fix of 456 catches the exit only in the calling task. From any other, asyncio raises it out of the event loop.

**Test.** `test_473_*` in `tests/known_bugs/test_connectors.py`, which is expected to fail.
