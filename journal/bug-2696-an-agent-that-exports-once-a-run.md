# Bug 2696: an agent that exports once a run got its healthy host drained

**Found by** a model-run tester, on real processes with OpenTelemetry's Python SDK. 0.8.0 passes: it came with the fix of [2054](bug-2054-resets-and-crossed-samples.md), and [2321](bug-2321-agent-restarts-twice.md) left it.

**How it showed.** An agent passed on a kernel counter of 100,000, from cron or in a crash loop. Each whole total counted as an increase, and the host was drained three times in 24 s.

**Cause.** A new start was undecidable only if the total had two marks under the old one, and none from before a reset. So one reset made the next start a reset too.

**Fix.** `native/meters.h` remembers the total's first sample under its start. If it was mostly there by then, and has neither fallen nor doubled, the step is a rise or a reset.
The meter counts the rise, and keeps how much more a reset would add. The rate has a value only if no threshold lies between the two. If it lastingly has none, `crowded SIGNAL` pages.
All this lies in parts of a meter's row that were unused, so no format changes.

| Option | Verdict |
|---|---|
| No rate across any such step | Not built. A faulty host with such an agent would never be drained, though 0.8.0 drained it |
| Count the rise, as 0.8.0 did | A checker that counts 20 errors in each run reads as healthy, and its host is undrained: 2054 |
| After a fall, take new starts for resets | Not built. A reboot is a fall too |
| **Count the rise where both readings agree** | Chosen |

**Tests.** `tests/runbooks/test_totals_under_new_starts.py`. In `test_counter_resets.py`, totals of 300, 300, 300 or 300, 301, 302, each under its own start, had to fire.
A healthy host's agent sends the very same points, so they must now have no rate, and page. A new test keeps the reset that does not fall, where the count was seen to grow.

**Cost.** A checker that exports once a run, and whose count never falls or doubles, pages in place of the action. That is half of 2054's case: its drained host stays drained, but the other is not drained.
If its count goes up and down, only the falls count in full. Nothing is added to a request's path. Not timed.
