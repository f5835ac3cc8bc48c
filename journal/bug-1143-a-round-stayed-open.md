# Bug 1143: the simulator says that a stalled leader left a round open

**Found by** the simulator, on `retention` seed 7000600 at 39ed4a00. That is before marks entered the log between rounds (381c6dd9), so that change is not the cause.

**Cause.** `_check_round` holds just after a leader has acted. But `retention._keep_judging` also calls it on a timer, here at 3.65 s, while n4 was paused from 2.67 to 4.30 s.
All nine objections in that run come from the timer, and without them the run passes.

**Fix.** The timer leaves that check out. It still runs whenever a leader acts.

**Test.** `tests/simulation/test_paused_leader.py`.
