# Bug 444: a restart renewed a model's hourly token budget

**Found by** a model-run reading of the manual, which admitted it.

**How it showed.** A machine that had spent its `tokens_per_hour` spent as much again after each restart, so one in a crash loop had no bound.

**Cause.** The count was only in memory.

**Fix.** It is written to `DATA/spent` at most twice a second, on a thread, and read at the start. A count that is dated ahead of the clock
counts as of now. The executor's file of troubles shares the code (`cluster/kept.py`).

**Test.** `test_the_budget_outlasts_a_restart`.

**Cost.** While a real model is called, up to two small synced writes a second. A crash forgets the last half second's calls, and a full disk those since it filled.
