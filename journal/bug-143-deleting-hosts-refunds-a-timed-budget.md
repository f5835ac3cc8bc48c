# Bug 143: deleting drained hosts refunded a timed budget

**Found by** the model-run tester of the rules: 35 of 40 hosts were drained where 6 an hour are allowed.

**Cause.** A timed budget counted the targets' pasts, and a target that left lost its past. Renaming a kind had the same effect on those
budgets, and on the places that departed hosts keep in the others.

**Fix.** What a target has spent outlasts it and its kind's name, with its rack, until the window ends. Refusing such a rename was tried first,
and broke the documented way of retiring a host and then renaming.

**Tests.** The seeded one in `tests/gate/actions/test_budgets.py` mixes kinds, departures, renames and restores. The case passes.

**Cost.** One small row for each such action, for the length of its window. What 0.6.0 had refunded stays refunded. Not timed.
