# 505. An action that ended during a pause of all members is dated from before it

Found by a model-run tester's checker, once, in [the record after the last fix](testers-of-0.7.0.md#the-record-after-the-last-fix). **Not fixed, and it has no test.**

All five machines were paused for 8.6 s, and a drain ended meanwhile. Its `finished` was the moment at which the pause began, 0.5 s before its target had done.

**Cause,** from the log's dates and not reproduced. [Log time](log-time.md) follows only what a majority of clocks has reported, so the entries that come before the first new reports bear the old time.
