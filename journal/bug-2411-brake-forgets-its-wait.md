# Bug 2411: a stop makes a brake skip its wait

**Found by** a model-run tester, on real processes.

**How it shows.** A person stops the agent, eight of ten hosts fail, and seven recover. At `resume` the last is rebooted at once, without `lifts_after_s`. So is a host whose need arises just after an outage that blocked nothing.

**Cause.** `Brakes.check` in `gate/arbiter/commons/brakes.py` waits only once it has blocked a need, which the manual does not say. A stop, a hold or a closed window is asked first, so the brake then blocks none.

**Runs.** It failed every time, also on 0.8.0, and passed without its trigger.

**Fix.** A brake comes on whenever its share falls below the least, and whenever a need arises while it is below, whatever else blocks that need. The checker requires the first.
Only a brake whose subjects are still reporting for the first time, and which has met no need, lifts at once. Otherwise every new cluster or brake would begin with a minute of pages.

**Test.** The last two of `tests/runbooks/test_brakes.py`. The tester's script now passes.

**Cost.** A dip that no need met, as after an edit of the brake's signal, now holds its kinds back for `lifts_after_s`. Not timed.
