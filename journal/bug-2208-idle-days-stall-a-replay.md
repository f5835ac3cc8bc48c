# Bug 2208: `policy test` took minutes over idle days

**Found by** the test of 0.4.0's fixture, which replays all the time since that was frozen, and so grew slower each day.

**Cause.** A silent target under an action is looked at every few seconds. A replay took a whole step for each look, even days after the last evidence. 0.8.0 does the same.

**Fix.** After an hour with no evidence, a replay's timers may be late by 1% of that time.

**Test.** `tests/replay/test_idle_days.py` counts the steps.

**Cost.** Whatever falls due after a silent day is shown up to 15 minutes late. The fixture's replay of 3.7 days fell from over 280 s to under 30 s, at a load average near 40.
