# Bug 2740: after an outage, one slow clock expired every machine's calls

**Found by** a model-run tester of [the fix of 2530](bug-2530-one-clock-dates-a-call.md), on real processes. That fix caused it, and it was never released.

**How it showed.** Three members came back after 15 s, one with a slow clock. All 54 calls had expired before they were sent, and no host was drained.

**Cause.** The agreed time is capped at log time, which suits evidence. With two members down and one slow clock, log time loses an outage.

**Fix.** The leader also tells the median of the members' clocks with no cap, and calls and alerts go by that.

**Test.** `test_the_time_that_others_are_told_is_not_held_back_by_log_time` in `tests/log/test_median_time.py` covers only the leader's figure. The tester's script shows the whole.

**Cost.** One more float in each answer of the leader. It was not timed.
