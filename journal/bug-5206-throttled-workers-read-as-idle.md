# Bug 5206: throttled workers hold no sender back

**Found by** a model-run tester, on real processes.

**How it showed.** Each member's replicas ran for 10 ms in every 400, as under a processor quota, and senders offered 300,000 events a second. Gateways went on taking half of that or more. Every fault escalated, and none was drained until the throttle ended, in both runs.
0.10.0 cuts senders to about 50,000 a second, and after the first 15 s drains each fault in 2 to 6 s. This code passes with the same throttle at 10,000 a second.

**Cause.** This is from reading. `WholeStream.is_drained` is true after every whole update, however far behind it is. The worker then times the next pull, read and unpacking as a wait, in which `IdleClock` counts all time without the processor as idle.
So the zone seems to have time to spare, and admission takes its delay for no queue.

**Status.** Open. Its test in `tests/known_bugs/test_core_of_0_11.py` covers only the clock's part.
