# Bug 637: a removed worker with no successor still takes requests

**Found by** a model-run tester, on real processes. **Open.** The machine is not ready, and its status says only that its session has ended. It stores the events that it is sent.

**Cause.** Not traced. By the manual, peers refuse a process when another answers under its name, and here none does.

**Test.** `tests/known_bugs/test_removed_workers.py`, an expected failure. Nothing was lost or repeated.
