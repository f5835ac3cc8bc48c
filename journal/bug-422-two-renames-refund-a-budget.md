# Bug 422: renaming both a kind and its timed budget refunded the budget

**Found by** a model-run tester, by reading. It was reproduced in process, and not on real programs.

**How it showed.** After both renames, in one edit or in two, a second action passed a budget of one an hour.

**Cause.** What was spent matched a budget only by the old name of its rule or of its kind.

**Fix.** A kind that is added in the edit that drops another inherits what that one spent.

**Test.** `test_new_names_for_a_kind_and_its_timed_budget_refund_nothing`.

**Cost.** A kind that is unrelated to the dropped one inherits too, until the window ends. Not timed.
