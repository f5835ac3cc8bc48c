# Bug 520: a removed worker that booted again voted, and shut out its successor

**Found by** a model-run tester, on real processes.

**Cause.** A server tells a machine from a copy by dialling its name. That tried the bundle's address first, even after the log had retired it.
[Bug 488](bug-488-worker-added-again-elsewhere.md)'s fix had put `roster.locate` before every other dial of a worker, and missed this one.

**Fix.** The dial back goes through `roster.locate` too, so one function says where a worker is. Machines also learn retired addresses from their peers, which closes what 488 left.
A removed worker that was never stopped keeps its connections until its successor greets each peer.

**Tests.** `tests/wire/test_identity.py` and `tests/system/test_moved_workers.py`.

**Cost.** A machine whose folder has its own way to a worker, as through a proxy, makes five more small calls a second.
