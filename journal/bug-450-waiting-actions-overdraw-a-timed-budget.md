# Bug 450: actions that wait for approval overdraw a timed budget

**Found by** a model-run tester, on real processes.

**How it showed.** Under a budget of two reboots in 20 s, four waited for approval for longer than that. Once approved, all four ran within 0.2 s.

**Cause.** `Expiry._open_windows` counts a place from the commit, even while the action is unfinished. So it runs out before the action starts.

**Fix.** Not yet fixed.

**Test.** `test_450_actions_that_wait_for_approval_keep_their_timed_budget`, in `tests/known_bugs/test_stops_and_budgets.py`, is expected to fail.
