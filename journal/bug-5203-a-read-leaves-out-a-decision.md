# Bug 5203: a read leaves out a decision

**Found by** a model-run tester, on real processes.

**How it showed.** Four gates were paused, and the fifth folded a large batch and a host's fault. It answered a read with no decisions. Two gates then woke short of memory, and set the batch aside. A `blocked` decision appeared before the head that the reader had seen, in three runs of three.

**Cause.** It is [bug 3987](bug-3987-one-gate-said-that-nothing-was-decided.md), which until then had shown only in the simulator.

**Status.** Fixed with that bug. The same scene now gets 503 for the read, so it has no expected failure. `GET /v1/controls` there still says that there is no stop.
