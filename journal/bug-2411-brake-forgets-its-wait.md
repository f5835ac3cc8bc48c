# Bug 2411: a stop makes a brake skip its wait (open)

**Found by** a model-run tester, on real processes.

**How it shows.** A person stops the agent, eight of ten hosts fail, and seven recover. At `resume` the last is rebooted at once, without `lifts_after_s`. So is a host whose need arises just after an outage that blocked nothing.

**Cause.** `Brakes.check` in `gate/arbiter/commons/brakes.py` waits only once it has blocked a need, which the manual does not say. A stop, a hold or a closed window is asked first, so the brake then blocks none.

**Runs.** It failed every time, also on 0.8.0, and passed without its trigger. `test_2411_*` in `tests/known_bugs/test_limits_that_lapse.py`.
