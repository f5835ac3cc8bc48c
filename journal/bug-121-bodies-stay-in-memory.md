# Bug 121: a gateway kept the bodies of failed requests

**Found by** the model-run tester of growth and overload.

**How it showed.** With no quorum it grew by 16 MB a second, to 2.9 GB. Uploads that were cut off left 1.3 GB.

**Cause.** An exception that is kept in a future, a stream or a request refers to its own frames, which hold the body.
Python's collector counts objects and not bytes.

**The fix.** The three known cycles no longer hold a body. Libraries make others, so the gateway also collects after every 64
MiB that arrives, and at least once a minute.

Collecting when the resident size has grown was considered. The allocator keeps freed memory, so that level would creep
upwards.

**Tests.** Two tests in `tests/gateway/test_connections.py`. In the cases the gateway stays at 121 to 132 MB with no quorum,
and levels off at 310 MB under uploads that are cut off.

**Cost.** Four such collections took 4 to 21 ms of CPU with 10,000 hosts and 40,000 services. They are spaced to take about
2% of the time at most.
