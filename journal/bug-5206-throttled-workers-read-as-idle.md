# Bug 5206: throttled workers hold no sender back

**Found by** a model-run tester, on real processes.

**How it showed.** Each member's replicas ran for 10 ms in every 400, as under a processor quota, and senders offered 300,000 events a second. Gateways went on taking half of that or more. Every fault escalated, and none was drained until the throttle ended, in both runs.
0.10.0 cuts senders to about 50,000 a second, and after the first 15 s drains each fault in 2 to 6 s. This code passes with the same throttle at 10,000 a second.

**Cause.** This is from reading. `WholeStream.is_drained` is true after every whole update, however far behind it is. The worker then times the next pull, read and unpacking as a wait, in which `IdleClock` counts all time without the processor as idle.
So the zone seems to have time to spare, and admission takes its delay for no queue.

**Two causes are fixed.**

1. A wait now sets alarms, and the time by which they ring late is not idle. That covers a quota, a stopped process and stolen time alike, in every stage. Counting only the gate's part of a pull as a wait would not have been enough: under this throttle one round trip takes 0.8 s, so a worker would have looked busy only once it was 5 s behind.
2. That alone cut senders only to 190,000 a second. A log of each probe showed why. Workers now read as fully busy, but the first late probe came from a zone whose starved feeder looked down. Such a zone went by its gate alone, which was idle, so no overload began. A feeder that does not answer now shows no time to spare.

Senders are now cut to under 20,000 a second within about 12 s, as under 0.10.0. `tests/test_idleness.py` and `tests/gateway/intake/test_progress.py` have a test for each cause.

**What stays open.** The script still fails, 2 of 2, at a load average of about 80. What went in during the first ten seconds takes the starved workers until the throttle ends, and after 30 s with nothing folded, admission takes them for hung and opens again.
0.10.0 passed once beside it, with its first drain after 32 s against our 52 to 54. It had taken about 1.5 million events by then, and we 1.8 to 2.5 million. With the busy share ignored altogether the script failed too, so the rest is not in that measure.
This is the late recognition of a sudden overload, as in [bug 1061](bug-1061-gates-a-second-behind.md), whose expected failure stands for it. It needs another design of admission, and not another constant.

**Cost.** One timer for each wait, and about ten more in a wait of a second. It was not timed.
