# Bug 170: a true run never fired if its samples lagged, or came unevenly

**Found by** model-run testers of evidence and of busy hosts. There was no action and no page.

**Cause.** A series whose lag and interval add up to over `unknown_after_s` was silent before each sample, and each began a new run. And a run had to
last 1.5 times its longest gap, which is meant for copies of a reading.

**Fix.** A silent row that is in a run, or owes one, goes on if the next sample follows in time by the sender's clock. A run in which each value differs
from the last holds no copies, and is exempt from the longest gap. Three equal values at uneven gaps still wait for a further sample, since a pair's copies look so.

**Tests.** `test_a_constant_skew_changes_no_run` and `test_readings_that_differ_make_a_run_however_unevenly_they_come`. The model in `test_model.py` had the
old rule, and has the new one. Both cases pass.

**Cost.** Such a series is still unknown between its samples, so it may page `lost` as well. A silent row in a run is kept twice as long. Not timed.

**The checker** had the old rule too, and would have called such an action unsupported. It now bridges a silence that the samples' own dates do not show.
A first attempt, which only doubted the state there, would have stopped it requiring some actions. Its property test also found that it kept a sample
with no value from a series that was not live, which the fold never did, and which failed that test now and then.
