# Bug 115: on slow disks a lost leader was never replaced

**Found by** the model-run testers of storage and of overload.

**How it showed.** With syncs of 0.2 to 0.3 s, the term rose by dozens and nobody led.

**Cause.** A member is silent for the three to five syncs that save its vote, and the others waited only 120 to 240 ms.
A member that had just voted also backed the next trial, which unseated the winner. With syncs of over a second, members
took one another for stalled.

**Fix.** The back-off adds six times the member's last write, counted up to 1 s, and that part doubles with each term
that elects nobody. A member refuses a trial while its own vote is unsaved. For votes and for the leader's quorum, a
disk is stuck only if a write takes four times as long as its last.

In virtual time, with five slow disks and the leader killed, the median and worst of eight seeds to the next stored
entry were 0.7 and 0.7 s with syncs of 0.05 s, 3.4 and 3.8 s at 0.3 s, 9 and 10 s at 0.8 s, and 32 and 75 s at 2.5 s.
Counting the last write up to 2 s was tried first. It was better at 2.5 s (28 and 40), and worse for a restart of all
five at 0.3 s (12.6 against 9.9).

**Tests.** `tests/log/storage/test_slow_disks.py`: four faults, two to five slow disks, syncs of 0.1 to 2.5 s. Both cases pass:
evidence was stored again after 7.2 s with syncs of 0.25 s, at a load average of 71, where 0.6.0 had no leader after 90
s.

**Cost.** Failover on quick disks is as before. See [the figures for bug 116](bug-116-bulky-senders-jam-the-log.md).
