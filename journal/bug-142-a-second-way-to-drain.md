# Bug 142: a second way to drain overdrew every budget

**Found by** the model-run tester of wrong actions: 26 of 40 hosts were out where 6 are allowed.

**Cause.** Kinds that `keep` rules name were charged to each other's budgets, but each was checked only against its own. The checker had the same gap.

**Fix.** `counted_kinds` is the one answer to which kinds a budget is about, for charging, checking and `why`. It covers budgets with `within_s` too.
Shadows have queues of their own, since a budget's queue may now hold several kinds.

**Tests.** `tests/gate/actions/test_budgets.py`. The case passes.

**Cost.** Such a kind now waits where it did not. Not timed.
