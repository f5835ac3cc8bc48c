# Testing the fixes of ladders, vetoes and budgets

A model-run tester tried them on five real machines, and found bugs 2300 to 2304.

**What held**, in one run each:
- A false guard lifted no rival drain or throttle, freed no item's budget, ended no item's veto, and cancelled a pending approval.
- Two people's holds and vetoes stayed apart through expiry, repeated releases and a kill of all five machines. A veto outlasted its host's absence.
- A ladder halted and paged when another kind's undo lifted its drain. Editing its condition repeated no step.
- A brake with `select` blocked a target outside the selection, and lifted.
- 24 earlier cases of these mechanisms passed, as did those of bugs 2017, 2018, 2019 and 2047. Two of the latter could not be staged at first, for no known reason, and passed on other ports.

**The checker's changes** were only read. They are stricter, or follow a changed promise, but for these:
- `Trials._wants_page` is looser: no page is owed for a step whose episode `may_be_over`.
- A stopped step that ends `done` may have either outcome while its kind is held or vetoed.
- A release by a veto's author is taken to lift others' holds too. That is no looser than before, but an action under such a hold would pass.
- It shares the gaps behind bugs 2300 and 2304, and has no rule for 2017, 2033, 2036 or 2047.

The changes to `test_end_of_a_veto.py`, the planted bugs and the sorting of holds in `tests/formats/checks.py` are as strict as before.

**Not tried:** bugs 1170 and 2036, retracted recoveries of items, ladders that 0.8.0 began, and random faults under load.
By reading, a guard that is written as `node_up is: firing`, or one on a kind with only `clear` premises, still refunds a budget as in bug 2041.
