# Bug 2375: with two members down, one slow clock prolongs tokens on every machine

**Found by** a model-run tester, on real processes. An expired token gives orders, for a tenth of the time that two members are down, up to the clock's error. It is a regression against 0.8.0.

**Promise.** S29, and docs/operations.md: expiry goes by the median of the members' clocks.

**Trigger.** Two members are down, and one follower's wall clock is slow. The machine that is asked has a right clock.

**Cause.** `log/raft/member.py`, line 107: the agreed time is capped by log time, which then loses 0.1 s a second. Evidence is dated by the same clock. When the members return, log time catches up, which passes for a step, so timed holds end that much later too.

**Runs.** A token of 30 s gave orders for 33 s in two runs of two, and a hold's expiry moved by 3 s. Neither happens with right clocks, or on 0.8.0.

**Fix.** Log time may run at the leader's full pace while the median of the clocks that are heard is ahead of it. It still steps forwards only with a majority, so two fast clocks gain nothing.
With two members down and one slow clock, it still loses each gap between leaders, as in 0.8.0: to make that up would be a step on the word of two clocks.

**Test.** `tests/log/test_agreed_time.py`. It was not rerun on real processes, since the tester's script was not kept.

**Cost.** One more median for each entry. Not timed.
