# Bug 450: actions that wait for approval overdraw a timed budget

**Found by** a model-run tester, on real processes.

**How it showed.** Under a budget of two reboots in 20 s, four waited for approval for longer than that. Once approved, all four ran within 0.2 s.

**Cause.** `Expiry._open_windows` counts a place from the commit, even while the action is unfinished. So it runs out before the action starts.

**Fix.** A place is kept while its action is unfinished, and its time runs from the action's end: the target may have run it at any moment until then.
That also holds for a target that left meanwhile (`Spent.is_unfinished`), and for a `rate`, which had the same mistake. The checker dates both by the end too.

**Tests.** `test_a_place_in_a_timed_budget_runs_from_the_end_of_its_action` and `test_a_rate_dates_an_action_that_waited_by_its_end`. The tester's script passes on real processes.

**Cost.** A place comes back later by as long as the action took. One that is `unknown` keeps its place until it is resolved. `Spent` has one more field, with a default. Not timed: the gate does the same work.

**Repeats.** A model-run tester later got over 20 reboots in 25 s under a budget of two an hour, since a counted target could have the action again. Each repeat with the same parameters now takes another place. That was not timed, and it caused bugs 2301 and 2305, which are fixed.
