# Bug 505: an action that ended during a pause of all members is dated from before it

Found by a model-run tester's checker, once, in [the record after the last fix](tests/testers-of-0.7.0.md#the-record-after-the-last-fix).

All five machines were paused for 8.6 s, and a drain ended meanwhile. Its `finished` was the moment at which the pause began, 0.5 s before its target had done.

**Cause.** [Log time](log-time.md) follows only what a majority of clocks has reported, so the entries that come before the first new reports bear the old time.
Events already waited for those reports, and records and ticks did not.

**Fix.** The leader declines records, and appends no tick, until a majority's clocks have been read after the leap. Its callers send them again. A stop never waits.
There were two more ways to the same date. Replies that sat in sockets during a pause of under 5 s passed for new readings, so those asked for before the leap are now dropped.
And a suspended machine's monotonic clock does not leap at all, so a leap of its wall clock counts too.

**Test.** `tests/log/test_pauses.py`.

**Cost.** One heartbeat after a pause, or after the leader's clock is set forwards by over a second.
