# Bug 450: actions that wait for approval overdraw a timed budget

**Found by** a model-run tester, on real processes.

**How it showed.** Under a budget of two reboots in 20 s, four waited for approval for longer than that. Once approved, all four ran within 0.2 s.

**Cause.** `Expiry._open_windows` counts a place from the commit, even while the action is unfinished. So it runs out before the action starts.

**Fix.** A place is kept while its action is unfinished, and its time runs from the action's end: the target may have run it at any moment until then.
That also holds for a target that left meanwhile (`Spent.is_unfinished`), and for a `rate`, which had the same mistake. The checker dates both by the end too.

**Tests.** `test_a_place_in_a_timed_budget_runs_from_the_end_of_its_action` and `test_a_rate_dates_an_action_that_waited_by_its_end`. The tester's script passes on real processes.

**Cost.** A place comes back later by as long as the action took. One that is `unknown` keeps its place until it is resolved. `Spent` has one more field, with a default. Not timed: the gate does the same work.

**Left as it is.** A timed budget counts targets, as documented. One that is counted can have the action again, which renews its place. Only `rate` and `hold_down` limit that.
